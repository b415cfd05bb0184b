# A superseded inconclusive action was never judged again

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** After a revert to an earlier release, its package stayed uninstallable while operators were idle (also
`scheduler/reverted_action_stays_inconclusive`).

**Cause.** A change of the roster judged only open actions and those of live releases.

**Fix.** A table lists the inconclusive actions, and version 1 of the rules judges them at each change of the roster or
the services. The scripts' roster of two no longer ends an action at all, so the test reaches `inconclusive` by two
successes and a failure.

**Cost.** Each such change reads every inconclusive action of the log's history.

**Test.** `crates/hearth-state/tests/state/rules.rs`, which asserts the old result under version 0 and the new one under
version 1: `a_superseded_inconclusive_action_is_judged_again`.
