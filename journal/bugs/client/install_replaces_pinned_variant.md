# An install replaced the variant of a pinned package

Found by an independent model-run test of the client. Installing a local dependent replaced a pinned, waived
library with the local build, and the output did not name it.

**Cause.** The fix of client/waiver_blocks_later_installs permitted the replacement without regard to pins, and the
report listed only the requested roots.

**Fix.** A variant in the closure of a pinned root that the command does not name is never replaced. The install is
refused, though only after its builds. Other roots whose closure changes are reported as rebuilt.

**Test.** `local_build_replaces_a_waived_variant_unless_it_is_pinned` in crates/hearth/tests/client/local_builds.rs.
