# sync --update moved a lock file backwards

Found by an independent model-run test of the client. On a new machine whose only source lagged, `sync --update` rewrote
hearth.lock and the profile to an older release.

**Cause.** An update discarded the old lock, and checked the freshness only after the commit.

**Fix.** A release below that of the lock file, for the same network and channel, fails with exit status 4 before any
change. To go back on purpose, delete the lock file.

**Test.** `update_never_moves_the_lock_file_to_an_older_release` in crates/hearth/tests/client/project.rs.
