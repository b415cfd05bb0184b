# Unbuildable actions held a configured propagation budget

**Found by** an independent model-run test of the planner and the release reports.

**Symptom.** With a budget of 4 and four unbuildable dependents of a local library, another dependent waited for free slots on an idle fleet. 4ae497b did not have this bug.

**Cause.** Every open action counted as one, also one that could not run.

**Fix and cost.** An unbuildable action without a run gives up its admission, and needs a new one before its next vote, so the bound holds within one process (for restarts, see scheduler/restart_builds_unbuildable_actions_past_budget.md). An escalated action keeps its admission, because it can become local without a run. So does one that hangs, lacks an input or waits for offline operators: those can still hold the budget.

**Tests.** `unbuildable_actions_hold_no_configured_budget_and_need_it_to_resume`, and tests/system/scheduler/unbuildable_actions_hold_budget.sh.
