# One successful record kept a failing local input in retries

**Found by** a model-run reading of the scheduler.

**Symptom.** The dependent stayed `unbuildable` for good, and its input was built again every 30 s.

**Cause.** Any successful outcome of the action, at either level, prevented final runs.

**Fix and cost.** Only a success of the same level does, and only while the online operators that have not failed three times could complete a quorum. The serial level then ends as `Local`, and the base level as failed. Both are permanent. If the failing operators are no quorum, the action still waits for a machine.

**Tests.** `a_failing_local_input_ends_a_dependent_that_has_successful_records`, `a_failing_local_input_fails_no_dependent_whose_successes_can_pass`
