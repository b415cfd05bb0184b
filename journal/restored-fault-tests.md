# Restored fault tests

A model-run review of 4ae497b listed ten groups of fault tests that had become weaker. fault-test-comparison.md
compares the restored tests with f65d1ca and 2df6c76. No full-scale run has been repeated with them.

| Group | State |
|---|---|
| Stalls in `hearth-bench run` | Restored. Votes are no progress, and no build is shortened after the timed phase. The timeout counts the longest open build with its own local inputs, not those of all builds. Without them, one honest run could exceed it. |
| The budget of local builds | Restored. Only a spent budget excuses a package, counted from each revision's derivations. A failover adds no budget, and a test crashes the planner at two times. It first counted 57 of 40, because the simulator did not call `restore_budget`. The actions that revisions `r` and later added have those revisions' budgets, so the final one has one. |
| Poisoned speculation | Replaced; see below. |
| Noise in the simulator's tests | Restored. Each test that had run without noise now runs both ways, with the same limits. |
| 20 runs for a hopeless action | **Open.** With noise it takes 21 runs on 100 operators and 22 on 400. `a_hopeless_action_takes_at_most_20_runs_on_a_large_fleet_with_noise` is an expected failure beside the weaker test. liveness.md has the cause and a rejected fix; no new one was tried. |
| Restoration in 40 s and 107 runs | Restored, by a fix. Three operators rebuilt each output even when that delayed the others. If more outputs are missing than the fleet has slots, one now tries first, and three once its run has ended or is overdue. An output whose first operator is faulty waits for that attempt; a new test covers five such faults. |
| A withheld variant is given up in 1 s | Restored, by a fix. After a peer gave no answer, the next query followed 30 s later whatever the queue's length. The delay now grows with the length, from 0.5 s to 30 s, so the highest query rate is as before. |
| `age`, workload.rs, single_faults.rs | Restored. `latency_ratio` compares medians of at least 21 probes, and the means have their own field. The test checks the caches' number, links and faults before it compares the rest. The exit status counts; 6 of 6 runs passed on a loaded machine. |
| tests/promises | Restored. A failed `status --wait` needs a published release that is retired. Only lost outputs that no release uses may be missing in `fsck`. CI also runs seed 2 with `--partitions`, which now cuts connections by direction; 5 of 5 runs passed, and a release took at most 13 s during a cut in the three that were read. Seed 9112 is **open**; see below. |
| Fixes without tests | See below. |
| tests/planted_bugs/run.sh | Run for real on a5dde89: the tests detected all 52 patches. That predates rules version 2 and the later fork checks. |

## Why the speculation test saw no poisoned run

A run is poisoned only if the colluders win the vote margin for a speculative output, and the draw decides that. Seeds 1 to 8 were
traced with and without noise. Seeds 1, 2 and 5 without noise had no poisoned run, and exactly in those the planner declared no
output in the rebuild that only colluders had signed. The other 13 had 9 to 369. So the original assertion, on seed 1 alone, required the
defence to lose on one particular draw.

The loosened test ran only seeds 1 and 2 without noise, so it checked no poisoned run in that mode. It now applies the original limits to
seeds 1 to 4 without noise and 1 to 3 with it, and requires poisoned runs in each mode.

## Seed 9112

The original failure's output is lost. Of two runs of 4ae497b, the one with f65d1ca as `--previous-hearth` failed. The seed rolls all
three mirrors back. 19 s later, `install --no-mirrors --release 17`, through a source that proxies one of them and flips bits, exited 2 with "channel
stable has no release with sequence 17, as of an unknown time". The release had been acknowledged before the faults. With
`--no-mirrors` the client cannot confirm a source's claim, and docs/evidence.md gives such an answer its usual exit status. The checker
allows that for a missing package, and not for a missing release. So the run depends on whether a pinned install meets a lagging
source. The client now exits 4; see bugs/client/lagging_source_makes_release_invalid.md.

## Tests for earlier fixes

Each test failed with its fix reverted in today's code.

| Fix | Test |
|---|---|
| a799380 | `a_few_host_errors_escalate_no_package_whose_runs_mostly_agree`. The margin is small: 1 of 100 packages is escalated without the fix. |
| 77cfbf7, and the wait of d347f48 | `a_run_that_waited_while_its_only_operator_was_offline_gets_a_reservation`. It sets the stored time itself. |
| d347f48 | `a_hung_run_does_not_set_the_work_of_a_job_with_inherited_votes`, `an_overdue_run_of_the_same_release_protects_no_run_of_another`, `the_position_of_an_unused_reservation_counts_its_new_interval` |
| 7761118 | `a_short_reservation_does_not_wait_for_every_long_one`, `a_run_that_starts_as_its_ticket_is_withdrawn_has_a_new_start_time` |
| A failed `syncfs` | `a_failed_syncfs_is_reported` |
| The escalation of d347f48 | `the_failures_of_several_operators_count_together_toward_an_escalation` |
| ef55aaa | `a_saturated_fleet_waits_for_an_absent_operator_even_if_the_action_is_due_early`. It tests one selection, since eight scenarios with even demand changed by only -0.7% to 2.3%. |
