# Seeds missed the liveness bound

**Found by** `hearth-bench liveness`: the seven seeds that scheduler/extended_liveness_faults.md left open, 7 of 10,000 with the first
workload of `--extended-faults`, and 3 of 10,000 with `--machine-cuts --replica-count 5`. None was shown on real processes.

**Symptom.** An action had no verdict within the bound, nearly always on three operators, of which one had a hung run.

The causes are read from the planner's state over time. The fixes were applied together, so a seed may pass by another row's fix.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 20869, 22797, 27103, 28220 | 05fb7e6a made the timeouts of confirming runs three to six times as long. | Only while no run has finished. After that, a restart waits for eight times its duration, which covers six builds. | `a_hung_confirming_run_is_restarted_at_eight_times_the_duration_of_the_others` |
| 20854, 30923 | A record that arrived before its run's report gave no build time. Healthy runs were then restarted as if the build took 2 s. | The record ends the measurement. | `a_record_that_overtakes_its_report_gives_the_build_time` |
| 20854, 27205 | Timeouts of seconds doubled a limit that was learned later: a hung run of a 275 s build got 8,800 s. | Twice the last limit is a minimum, and no factor. | `timeouts_without_a_build_time_do_not_multiply_the_timeout_that_follows_from_one` |
| 27205 | Two premature timeouts on the working machine outweighed one long timeout on the machine that hangs. | The latest timeout counts most. | The seed |
| 20854 | A machine that hangs got the next level, since its penalty ended after a minute. | After a timeout it lasts an hour, or until a success. | `a_machine_that_timed_out_gets_no_later_run_while_another_is_idle` |
| 14021891, 23945 | A superseded job shared its reservations with hung builds, although it had successes that were not credible, or a known build time and one broken machine. | Such jobs have a third account, so that forged successes still cannot delay the credible ones. | The seeds |
| 35193 | A repeat that agreed with its vote marked the working machine as failed, so the planner freed a slot on the one that hangs. | It marks none. | The seed |
| 35857 | A run stayed queued beside an idle machine that had recovered from errors. By reading: the dispatcher waited for a busy, broken one with fewer errors, of which a new planner knew nothing. | A recovered machine yields only to one without errors. | The seed |

With those fixes, 4 of 20,000 unused extended seeds failed. After the next two fixes, 1 of 20,000 did.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 53669, 56173 | A livelock: a run that hung on a broken machine was preempted once it was overdue, before its restart would have counted against that machine. | It counts as soon as the run is overdue and could be restarted. | The seeds |
| 45000 | One such run made a superseded job of known duration share its reservations with hung builds. | That takes two operators' runs. | The seed |
| 72468 | One finished run whose machine reached no log made its job seem hung, so the healthy runs were preempted and demoted. | Only an unfinished build does. | `one_finished_run_without_a_record_does_not_make_the_others_seem_hung` |
| 44464 | Two quick packages of a chain each waited for a hung build's reservation, of 42 s and 60 s, on an indispensable operator's only slot. The bound of 129 s allows nothing for those. | None. The seed now passes by chance. | |

A further sample, with the other changes to first builds, found two more. Both seeds passed before this round of fixes.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 17019126 | A run stayed queued beside an idle machine. By reading: the dispatcher avoided it for timeouts that an earlier planner had recorded, and the new one preempted nothing on the other machine. | A run that times out in the queue marks the idle machine as failed. | `a_run_preempts_on_the_machine_that_its_dispatcher_prefers_after_a_failover` |
| 103647 | After a failover, a hung run of a 0.6 s build without a history is judged by the mean build time of 43 s. | **Open; there was no time for an attempt.** The delay of the inherited votes could cap that estimate, but the simulator does not supply it yet. | tests/system/scheduler/extended_seeds_miss_bound.sh, an expected failure |

**Cost.** The third account takes one flow's part of the reservations while it has requests.

**The test's workloads.** 94b39a01 had replaced a quarter of the broken machines by cut links. `--extended-faults` has its first workload again, and
`--machine-cuts` selects the second. CI runs both, and the planner's scenarios, under version 0 of the rules and under the latest.

**Tests.** Those above, and tests/system/scheduler/liveness_seeds_miss_bound.sh with every seed.

## Results at 5f2aff7e, on unused seeds

| Options | Seeds | Violations |
|---|---|---|
| none | 57,000 from 18,000,001 | 0 |
| `--replica-count 5` | 9,000 from 19,000,001 | 0 |
| `--extended-faults` | 5,000 from 110,001 | 0 |
| `--extended-faults --machine-cuts --replica-count 5` | 5,000 from 115,001 | 3 |

There was no time for 100,000 plain seeds, nor to find the causes of 115505, 116856 and 117067, which the expected failure also runs.
Before these fixes the last mode failed 3 of 10,000 other seeds, so the samples show no gain in it.
Seeds 115505 and 116856 pass at c4c34014, so they may be regressions. 117067 fails there too.
