# A wide layer exceeded a configured budget

**Found by** an independent model-run test of overload.

**Symptom.** With a budget of 50, differences propagated to 400 packages.

**Cause.** After many dependents that reproduced, an open action counted for almost nothing.

**Fix and cost.** Under a configured budget each open action counts as one, so at most the remaining budget is open at a time. A new planner still starts a new day.

**Tests.** `a_configured_budget_holds_after_many_dependents_have_reproduced`
