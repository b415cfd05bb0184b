# A failover restarted the last run of a first build

**Found by** an independent model-run test of the log and the scheduler.

**Symptom.** Two of three operators had logged a new package of 50 s when the planner's node was killed. The next planner cancelled the third
run, and then its repetition after 40 s.

**Cause.** The logged votes showed that the build ends, but only the first planner knew how long it took. The next one restarted the run by the mean
build time or, for a changed recipe, by that of the previous version.

**Fix.** Each node already sampled the log's size. It now does so every second, and thins old samples. The time from an action's draw to a vote bounds
that build's duration. Until the planner has timed a run of the recipe itself, it restarts none before 4 times the lower median of those bounds.

**Rejected.** The copy of the estimates would miss the latest votes. Never restarting an inherited run would let a hung one block its action.

**Cost.** The bound includes time in queues, so after a failover a hung run of an indispensable operator can be restarted much later. Hedging on other
operators is not delayed. A node that did not run between the draw and the votes has no bound, and doubles the lease from 20 s as before.
While the log grows, each node rewrites a file of some tens of kB every second, without a flush.

**Tests.** `a_failover_does_not_restart_the_last_run_of_a_new_or_changed_recipe`, and tests/system/scheduler/failover_restarts_last_first_build.sh.
