# `export` misstated a build input beside a runtime sibling

Found by an independent model-run test of the client. An accepted package's build input `lib:dev` became `built_locally`
once the profile built it for another package.

**Cause.** The fix of client/export_misstates_build_dependency followed package names, and `lib` was also a runtime
dependency.

**Fix.** `mark_local_builds` follows outputs, in two sets: those that the roots need at run time, and those that a local
build mounts.

**Test.** `export_keeps_the_status_of_a_build_input_beside_its_runtime_sibling` in
crates/hearth/tests/client/variants.rs.
