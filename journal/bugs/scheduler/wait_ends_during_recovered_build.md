# A wait ended during a build that had recovered from host errors

**Found by** an independent model-run test of the planner and the release reports.

**Symptom.** `publish --wait` exited 3 while three runs were in progress, which then succeeded. 4ae497b did not have this bug.

**Cause.** The job showed as unbuildable until its next vote, whatever was running.

**Fix and cost.** It shows as building once a run has lasted 10 s longer than any that ended with a host error. Counting every started run would restart the timer of the wait at each retry, so a wait for a broken fleet would never end. A run still shows as unbuildable until that age, so errors that took over about 50 s can still end a wait.

**Tests.** `a_long_build_after_repeated_host_errors_is_not_unbuildable`, and tests/system/scheduler/wait_ends_during_recovered_build.sh.
