# Broken machines and false reports stalled actions

**Found by** `hearth-bench liveness --extended-faults`, whose first version failed 7 of 500 seeds. None was shown on real processes.

**Symptom.** An action had no verdict within the bound, mostly on three or four operators, where each one is indispensable.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 324 | A restart of a hung run went to the same machine, because the dispatcher saw only a cancellation. | The order `RecordTimeout` counts it as that machine's error. | `a_hung_run_is_restarted_on_another_machine_of_its_operator` |
| 27, 39 of the first version | Likewise for a run that the builder dropped. | It counts as an error. | `a_dropped_run_is_retried_on_another_machine_of_its_operator` |
| 222, 1232 | A finished run whose machine reached no log was never repeated. | It is, if the operator has another machine. | `a_run_whose_machine_cannot_reach_the_log_is_repeated_on_another_machine_of_its_operator` |
| 837, 4831 | With that fix, the machine's earlier unpublished attempts were taken for the new one. | After a timeout, a finished lease that was listed before is obsolete. | The seeds |
| 122, 1429, 1801 | A broken machine is always idle, so no hung run on the working one was preempted. | Preemption, the queue's timeout and estimates leave out the machines on which the job failed. | `an_idle_broken_machine_does_not_protect_a_hung_run_on_the_other_machine` |
| 1206 | A hung run was restarted only after a vote that the planner had timed as plausible. | Any successes that outnumber the started runs suffice. | `a_hung_run_is_restarted_although_the_other_votes_were_implausibly_fast` |
| 2463 | Each failure doubled the timeout, so seven instant errors made it 128 times as long. | Only timeouts double it. | `instant_errors_do_not_lengthen_the_timeout_of_a_hung_run` |
| 527 | A liar offered the memory that a hostile channel declared, and dropped each run. The needs were never relaxed. | They are after its third failure. | `a_false_offer_does_not_keep_the_needs_that_another_channel_declares` |
| 1167 | Nobody reached the planner, and it did not reach the other node. Both counted as unreachable, so it kept its role, and the other refused polls. | Of such nodes, one that builders reach outranks the others. | `a_planner_that_nobody_reaches_hands_over_to_a_node_that_only_builders_reach` |

**A wrong guess.** Seed 527 looked like a liar that stayed cheaper than busy operators. A cost that doubled with each failure changed nothing, and was removed.

**Cost.** Earlier schedulers cannot decode the new order, so all are upgraded together, as before. After a third timeout on one machine, a run can wait 43 minutes
for its operator's other, busy machine.

## Results, and what is open

| Code | Mode | Seeds | Violations |
|---|---|---|---|
| a98d2121, before these fixes | plain | 100,000 from 12,000,001 | 0 |
| These fixes, without the change to estimates | extended | 1 to 10,000, which were used to find them | 0 |
| These fixes and 05fb7e6a | plain | 48,000 from 14,000,001 | 1 |
| These fixes and 05fb7e6a | extended | 10,000 from 20,001 | 6 |

scheduler/liveness_seeds_miss_bound.md has the later fixes for the following. The causes are read from the planner's state at the bound.

- 20869, 22656, 24461, 27103 and 27108 wait at the serial level on three or four operators, four of them for a hung run. 05fb7e6a makes those timeouts three to six times as long,
  for confirming builds that the simulator and its bound do not model. The first three pass without that commit, and the others were not tried.
- 23945: host errors of one broken machine marked a superseded job as failing, so it shares its reservations with hung builds.
- 14021891, plain: no vote of a superseded job was credible, so it counts as hung. The seed passes at a98d2121, and fails with these fixes.
