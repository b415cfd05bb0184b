# A restart built unbuildable actions past a configured budget

**Found by** an independent model-run test of the planner.

**Symptom.** With a budget of 2, all 16 dependents that had been unbuildable became local after a scheduler restart. 02e9ad2 introduced this bug.

**Cause.** Each unbuildable action freed its admission, so all of them were drawn. Only the planner's memory held that they needed a new one.

**Fix and cost.** With a configured budget, an inherited base-level action with a direct local input needs an admission before its next run. One that the earlier planner had admitted therefore counts toward the new planner's budget too. Inherited escalated actions are not charged, and each planner still starts with a whole budget.

**Tests.** `unbuildable_actions_need_the_configured_budget_after_a_restart`, and tests/system/scheduler/restart_builds_unbuildable_actions_past_budget.sh.
