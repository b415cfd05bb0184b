# One local build cancelled unrelated waivers

Found by an independent model-run test of the client. `upgrade` skipped a waived package that `upgrade NAME` moved.

**Cause.** If a local build needed any waived output, all waivers of the query were cancelled.

**Fix.** Only the waivers of its local inputs are.

**Test.** `local_build_cancels_only_the_waivers_of_its_inputs` in crates/hearth/tests/client/variants.rs.
