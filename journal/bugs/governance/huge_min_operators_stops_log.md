# One large number in an amendment stopped the log

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** After `min_operators = 4294967295` was logged, no replica answered.

**Cause.** `DrawRule::new` walked that many vouchers inside the state machine, to learn whether the draw clause can pass
before the count clause.

**Fix.** The score alone needs `min_operators` vouchers, so the walk is skipped unless the count clause needs more, and
is then no longer than the roster. The resulting rule is the same, so old logs replay, and a client's policy file is
covered too. The leader also refuses a policy that no roster can meet.

**Cost.** None.

**Test.** `the_largest_min_operators_gives_a_rule_without_a_walk_of_that_length` in
`crates/hearth-verify/tests/odds.rs`, and `crates/hearth-log/tests/replica/amendments.rs`:
`a_target_policy_needs_no_more_operators_than_a_roster_holds`.
