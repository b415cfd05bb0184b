# An action can wait for a machine without a bound

**Found by** a model-run reading of the scheduler.

**Symptom.** While too few operators have an online machine that can finish an action, or an input is gone, it has no verdict.

**Cause.** A verdict needs a quorum of signed runs.

**Given up.** No fix exists. Up to any time T, operators that are gone for good look the same as those that return after T. Accepting at T would rest on less than a quorum. Failing at T would be permanent, and would deny the action the builds that the brief promises once they return. A verdict that a return undoes is the present `unbuildable` status. Two attempts to abandon such actions are in journal/liveness.md, and both ended actions that could have finished.

**Tests.** `an_action_without_enough_machines_gets_a_verdict_within_a_bound` is an expected failure. It also checks that the action resumes within 5 s after 30 days.
