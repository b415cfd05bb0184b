# challenge confirmed a disputed output

Found by an independent model-run test of the client. Under a waiver, `challenge` printed "Confirmed" and exited 0 for a
disputed output.

**Cause.** It took a waived variant as the network's output.

**Fix.** Only an accepted output is confirmed or contradicted.

**Test.** `challenge_does_not_take_a_waived_variant_as_the_networks_output` in crates/hearth/tests/client/inspect.rs.
