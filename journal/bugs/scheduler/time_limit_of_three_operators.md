# Three short time limits made a build unbuildable

**Found by** an independent model-run test of the scheduler.

**Symptom.** A package waited for larger machines although two equal ones had built it.

**Cause.** An offer states no time limit, so the planner blamed the capacity.

**Fix and cost.** A capacity on which a run has succeeded is excluded only for the operators that failed. If the first quorum all fail before any success, equal machines are still excluded until the hourly retry.

**Tests.** `exceeded_limits_exclude_no_capacity_on_which_a_run_has_succeeded`
