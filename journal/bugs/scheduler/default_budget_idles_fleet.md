# The default budget of local builds stopped a rebuild on an idle fleet

**Found by** an independent model-run test of the scheduler.

**Symptom.** With 5% nondeterminism that reaches dependents, part of a rebuild waited a day beside idle builders. To
reproduce it, run `hearth-bench generate deep --scale 0.25 --seed 702`, delete `embedded_deps` from packages.jsonl, and `simulate`.

**Cause.** Past the budget the planner scheduled no action with a local input, whatever the load.

**Fix and cost.** Unless `min_propagation_budget` is set, such an action is scheduled as background work. It returns to
its channel's flow when the budget admits it. The checkers excuse an unfinished package only under a configured budget.
Each row is one simulation of that workload.

| | Deferred packages | Propagated | Runs | Fleet work | Settled after |
|---|---|---|---|---|---|
| 4ae497b | 1,030 | 1,001 | 99,032 | 470,000 s | 631 s |
| Idle slots past the budget | 0 | 2,031 | 125,103 | 723,000 s | 1,630 s |
| `min_propagation_budget = 100000` | 0 | 2,031 | 123,883 | 708,000 s | 1,108 s |

The report also has the checker counting 952 propagated actions when the planner had spent 1,005. That difference was not examined.

**Tests.** `work_past_the_default_propagation_budget_uses_only_idle_slots`
