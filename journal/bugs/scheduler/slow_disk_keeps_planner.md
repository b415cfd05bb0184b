# A planner on a slow disk kept its role

**Found by** an independent model-run check of [the fix for a busy planner](busy_planner_loses_role.md), which caused it. With reads of 100 ms or 1 s, a one-package release was not built in 40 s beside a healthy standby.

**Cause.** Any CPU time counted as progress, also the microseconds between two reads.

**Fix.** The thread must use 1% of a core. A disk that is slow but allows that share still keeps the planner, for 60 s a command.

**Tests.** tests/system/scheduler/slow_disk_keeps_planner.py. `busy_planner_loses_role.py` had imitated load with those microseconds, and now makes the thread run an endless loop. It still fails before the first fix.
An independent model-run check judged that justified, and noted that no required test guards the threshold itself: the loop uses a whole core, and the first script is skipped.
