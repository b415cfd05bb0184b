# sync took another build of a yanked version from the store

Found by an independent model-run test of the client. Without `--allow-yanked`, `sync` replaced the good build of a
version by the bytes that caused its yank.

**Cause.** The path of `sync` that reuses another generation had its own exemption, which compared yanks and not builds.

**Fix.** It calls `find_added_yank` for each root, as an install does.

**Test.** `sync_takes_no_other_build_of_a_yanked_version_from_the_store` in crates/hearth/tests/client/project.rs.
