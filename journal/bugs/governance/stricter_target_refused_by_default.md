# A stricter target policy made the default client refuse packages

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** With `min_operators = 5` on six operators, the default policy refused over half of the disputed packages as
`below_policy`.

**Cause.** The number of dissenters fell as `min_operators` rose, so the log took proofs that a laxer client did not.

**Fix.** From version 1 of the rules, the log needs `min(min_operators, ceil(n / 2))`. Clients keep their formula, and
count repeated runs on every roster.

**Cost.** Under such a target a split of four to two needs repeated runs, and is inconclusive if no operator differs
from itself.

**Test.** `crates/hearth-state/tests/state/rules.rs`, which asserts the old result under version 0 and the new one under
version 1: `a_stricter_target_policy_needs_no_fewer_dissenters`.
