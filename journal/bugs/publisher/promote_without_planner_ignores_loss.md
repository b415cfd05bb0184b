# `promote` saw no loss without a planner, or on another platform

**Found by** a model-run reading of the scheduler.

**Symptom.** With the scheduler down, it replaced an installable library by one that no mirror had, and exited 0.

**Cause.** It asked the mirrors only after the planner had reported a loss, and looked packages up on the host's platform.

**Fix and cost.** It always asks a mirror, and compares each unserved name on every platform of the roster. While builders are online it waits up to 20 s for a rebuild, so a longer one stops a promotion. Without any mirror and planner no loss is known. The comparison of other platforms has no test, because a builder offers only its host's.

**Tests.** tests/system/publisher/promote_without_planner_ignores_loss.sh

**Two regressions**, found by an independent model-run test. A yank during the wait was ignored, so the log is now compared again after it
(promote_ignores_yank_during_wait.py). One mirror query for each package took minutes beside a silent mirror. Those queries now serve only names with several
platforms, and end with the 20 s (promote_takes_minutes_with_silent_mirror.py).
