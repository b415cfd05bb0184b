# Suspending one of five operators made disputes inconclusive

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** Actions that split two to two ended `inconclusive`, although four operators always give an acceptance or a
proof.

**Cause.** The judge took "every operator" from the later roster, and the number of dissenters and the use of repeats
from the draw's.

**Fix.** From version 1 of the rules, the later roster's numbers apply too, with the larger `f + 1`.

**Cost.** Clients of 4ae497b say `below_policy` for such a proof.

**Test.** `crates/hearth-state/tests/state/rules.rs`, which asserts the old result under version 0 and the new one under
version 1: `the_operators_that_remain_after_a_suspension_prove_a_dispute`.
