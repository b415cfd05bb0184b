# Four seeds with broken machines missed the liveness bound

**Found by** `hearth-bench liveness --extended-faults` (scheduler/liveness_seeds_miss_bound.md). None was shown on real processes.

**Symptom.** An action had no verdict, or a lost output was not rebuilt, within the bound. The causes are read from the planner's state over time.
Each test fails if only its own fix is disabled.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 103647 | After a failover, a hung run of a 0.6 s build without a history was judged by the mean build time of 43 s. | The delay of the inherited votes caps the expected duration. | `inherited_votes_and_not_the_mean_build_time_set_the_timeout_of_a_hung_run` |
| 115505, 116856 | One operator's hung run made the job of a measured package count as a hung recipe. Its healthy runs were then preempted (115505), or queued behind hung recipes (116856). | With a build time, that takes two operators. | `one_hung_run_does_not_put_a_measured_package_behind_hung_recipes` |
| 117067 | The only success came from a machine that had lost its dispatcher, so it did not show that the build ends. The two hung runs were never restarted. | Such a success permits restarts, and the time since its lease bounds the build time. | `hung_runs_are_restarted_after_the_success_of_a_machine_that_was_cut_from_its_dispatcher` |

With those fixes, 1 of 10,000 unused extended seeds failed, and 1 of 32,500 plain ones. Both failed before them too. The plain one
is in scheduler/hung_recipes_delay_quick_builds.md.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 204815 | A livelock: the last run moved every 2 s between two operators with false reports that never started it, and each move restarted its timeout in the queue. | Each 10 s by which an operator's withdrawn tickets were late beside an idle slot costs it as much as a failed run. Without the idle slot, the rule also changed honest, saturated fleets, and a scenario failed. | The seed, in tests/system/scheduler/liveness_seeds_miss_bound.sh |

**Cost.** A new version of a measured package that hangs everywhere keeps its priority until a second operator's run is overdue.

**Tests.** Those above, and tests/system/scheduler/extended_seeds_miss_bound.sh.
