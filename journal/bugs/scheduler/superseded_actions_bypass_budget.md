# Superseded actions bypassed a configured budget

**Found by** an independent model-run test of the scheduler.

**Symptom.** With a budget of 2, 16 unbuildable dependents were superseded, and all became local once machines could build them.

**Cause.** The budget knew only derivations. A superseded action has none, so `resume_admission` admitted it.

**Fix and cost.** A superseded action with a direct local input keeps an admission that it had. Any other is charged to one budget that all superseded actions share, so it can wait for days unless a release needs it again. Charging its last release was rejected: a new planner does not know that release, and needed packages may still depend on its budget.

**Tests.** `superseded_unbuildable_actions_share_one_configured_budget`
