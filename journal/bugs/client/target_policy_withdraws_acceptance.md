# A change of the target policy withdrew an acceptance

**Found by.** An independent model-run test of the client.

**Symptom.** Under a policy with only a named rule, a package that was accepted after a serial round became
`below_policy` when the curators raised `max_colluding_fraction`.

**Cause.** Such a policy judged the dispute proof by the latest target policy.

**Fix.** Each binding is judged by the target policy at its own index, which the replicas used too. Accepting any policy
since then would add their risks. Unbound outputs still follow the latest one.

**Cost.** None.

**Test.** `a_stricter_target_policy_withdraws_no_acceptance_under_a_named_rule` in
`crates/hearth-evidence/tests/evidence/stages.rs`.
