# `promote` ignored lost outputs

**Found by** an independent model-run test of the scheduler.

**Symptom.** It replaced an installable library on `stable` by a lost one, and exited 0.

**Cause.** The regressions came from the log, which knows no losses.

**Fix and cost.** If the planner reports a loss, every package that a mirror serves only in the target is a regression. It costs one query, or 2 s for each silent scheduler. Without a planner no loss is known, as in `status`. Only the publisher's platform is compared. Asking only the mirrors was rejected: an evicted output that is being restored would stop a promotion.

**Tests.** tests/system/publisher/promote_ignores_lost_output.sh
