# A failing local input was retried without end

**Found by** an independent model-run test of the scheduler.

**Symptom.** A local library failed on every builder. Its dependent stayed `unbuildable`, and the library was built again every 30 s.

**Cause.** The failure was a host error, which is never signed.

**Fix and cost.** Builders report `LocalInputFailed`. Once the operators that did so three times pass the draw rule, and no run has succeeded, the planner marks the next runs as final. A builder signs a failure of the base level only if it sees it again in such a run. The verdict is permanent, as it would be for the library itself. Earlier schedulers cannot decode the result. Letting each builder decide alone was rejected: one misconfigured machine of three would make the dependent inconclusive for good.

**Tests.** `a_failing_local_input_fails_its_dependent_only_on_a_whole_quorum`, `only_a_final_run_signs_the_failure_of_a_local_input`
