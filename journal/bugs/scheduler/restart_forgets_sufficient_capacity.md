# A restart forgot that a capacity had sufficed

**Found by** an independent model-run test of the scheduler.

**Symptom.** After a restart, three short time limits made a package `unbuildable` that two equal machines had built.

**Cause.** Only the runs in the planner's memory counted as successes.

**Fix and cost.** For an inherited action, each logged success counts with the capacity that its key offers now, or with any if the key is offline. A wrong guess costs one failed run for each operator.

**Tests.** `a_success_before_a_restart_still_shows_that_its_capacity_suffices`
