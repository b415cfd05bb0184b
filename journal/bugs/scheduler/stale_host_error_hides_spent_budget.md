# A stale host error hid a spent budget

**Found by** an independent model-run test of the planner.

**Symptom.** After full disks recovered, a package that waited for the next day's budget still reported host errors. 02e9ad2 introduced this bug.

**Cause.** The job still counted as failing, so the pass that deferred its request for the budget also withdrew it.

**Fix and cost.** The request stays if the budget is spent. While open actions only hold the budget, the old error still shows: by reading, keeping those requests too would let failing actions starve a buildable one.

**Tests.** `a_spent_budget_is_reported_instead_of_stale_host_errors`, and tests/system/scheduler/stale_host_error_hides_spent_budget.sh.
