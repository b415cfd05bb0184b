# `export` described a waived variant that was not installed

Found by an independent model-run test of the client. After a local dependent cancelled a waiver, `export` gave
the digest and the witness of the operator's variant.

**Cause.** It read the profile only if the policy's status was `built_locally`.

**Fix.** Each waived output that the profile has as a local build counts as `built_locally`, also as a dependency. A
waived output that is not installed, or installed under a later waiver, is still described by the first waiver.

**Test.** `export_describes_the_local_build_that_replaced_a_waived_variant` in crates/hearth/tests/client/local_builds.rs.
