# `export` called a locally built input waived

Found by an independent model-run test of the client. A build-only input of a local build was listed in
`waivedPackages`.

**Cause.** Only outputs in the manifest counted as local builds.

**Fix.** Every local output that a local build mounts is `built_locally`, because a build never mounts an operator's
variant.

**Test.** `local_build_cancels_only_the_waivers_of_its_inputs` in crates/hearth/tests/client/variants.rs.
