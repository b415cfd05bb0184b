# An independent comparison of the fault tests

A model-run review, which wrote none of these tests, compared d9ec7cb with f65d1ca and 2df6c76. It ran binaries of the
slightly earlier 29ac67d, which lack the latest planner changes, and every unmodified test passed. It ran neither baseline,
reverted no fix, and has not tested the edits that it proposes. [The review of the repairs](#review-of-the-repairs)
has the current verdicts.

## The ten groups

Eight are no weaker, apart from the justified differences below. Two are incomplete.

| Test | Verdict | Reason | Ran |
|---|---|---|---|
| Stalls in `hearth-bench run` | Restored | Only accepted packages are progress, no late build is shortened, and a stall is a violation. The timeout exceeds the baselines' by a build's own local inputs, which its run must build. | tests/run.rs; not at full scale |
| The budget of local builds | Restored | Neither baseline had a budget. By default no package is excused; a configured budget must be spent. | Yes |
| Poisoned speculation | Valid replacement | The same limits cover seven cases, including the baselines' seeds. Each mode needs a poisoned run, though no longer on seed 1 or 2. | Yes |
| Noise, and 20 runs | Restored | Both baselines ran these without noise, and that mode has their limits again. The expected failure with noise remains a bug, but neither baseline checked it. | Yes |
| Restoration | Restored | 40 s and exactly 107 runs. | Yes |
| A withheld variant | Restored | 1 s. | Yes |
| `age`, workload.rs, single_faults.rs | Restored | Medians of at least 21 probes; the cache fields are asserted before they are cleared; the exit status counts. | Yes |
| tests/promises | Restored | A failed wait needs a published, retired release. The `fsck` exemption covers only lost outputs that f65d1ca did not require either. | Seed 2 with `--partitions`; not 9112 |
| Fixes without tests | **Incomplete** | The eight new tests pass. ef55aaa and one part of d347f48 got [theirs](restored-fault-tests.md) after this review. | Yes |
| Planted bugs | **Incomplete** | All 52 patches apply, and none was removed. Since the real run on a5dde89, `acknowledge_before_replication` and `repeats_prove_nothing` have changed, so they need another. | No |

## Tests that changed later

| Test | Verdict | Reason | Ran |
|---|---|---|---|
| log/removed_founders_continue_fork (9f9e7f7) | **Weaker** (1) | It still detects its bug, and the old assertion was racy, since the mark needs a read barrier. But one failed `/health` request now suffices for the third founder. With 20 s more, all three stopped in 9 of 9 runs. | Yes |
| scheduler/inconclusive_named_output_hidden | **Weaker** (2) | It exits 0 without its trigger. 29ac67d still reaches that; the change to repeats reportedly removes it. `inconclusive_named_output_is_a_blocker` checks `status`, but not `disputes`. | Before the change |
| `builders_are_asked_although_a_peer_claims_an_upload` | **Slightly weaker** (3) | Without notices, it required that builders are asked within 15 s. The test for that case now checks only after 75 s. | Yes |
| Liveness with `--extended-faults` (94b39a0) | **Changed workload** (4) | On the same seeds, a quarter of the permanently broken machines became cut links, and the new draw shifts the later ones. | No |
| tests/promises (a5dde89), state/model.rs | As strict | Both still require equality, with the rule in docs/maintainers.md. | Yes |
| governance/domains.rs (16c52e0) | As strict | It adds an assertion, and the publication that `promote` now requires. | Yes |
| hedging.rs (7506182) | Valid replacement | A removed hung build may keep idle slots, which is a fix's recorded cost. It must yield them within the same 1 s, and hold none after its time limit. | Yes |
| client/unchanged_hides_variant_swap | Stricter | It checks both directions, and requires a swap. | Yes |
| `symlink_selects_syncfs` | Valid replacement | Its successor requires `syncfs` for every tree where metadata is not ordered. | Yes |
| `newer_source_replaces_a_patch_of_the_same_upstream_release` | Valid replacement | The inverted row's rule moved to `yields_to_updates`, which is tested both ways. | Yes |
| `bypasses_each_kind_of_bad_source_and_reports_it` | As strict | An overtaken source passed before too, as `Failure::Slow`. | Only its earlier version |
| `log_pipe_is_read_without_blocking` | As strict | The same assertions, on the process that now reads the pipe. | Yes |
| sandbox/go_build_changes_later_dates, three Go scripts | Stricter; equal | It compares nanoseconds. `UnixNano()/1e6` gives the same values. | No |
| scheduler/policy_change_during_escalation | Unchanged | It took 50 of its 100 s on 29ac67d. It reportedly takes 83 s now, and failed once under load. | Before the change |
| Planner scenarios under the latest rules | As strict | No assertion was removed, but they no longer cover the earlier rules. | Before the change |

## The smallest edits

1. After the wait, require for 10 s that every founder that still runs fails both `/health` and `/v1/state`.
2. Replace `{ echo "no output is inconclusive"; exit 0; }` with `fail_setup "no output is inconclusive"`. That ends the
   vacuous pass. Restoring the coverage needs a new trigger, or a test of `disputes` with an inconclusive named output.
3. In `a_claim_that_no_signer_corroborates_expires_within_a_minute`, assert after the 15th iteration that
   `queue.list_missing_blobs(Some(get_key(0)), 0).blobs.contains(&output.blob)`.
4. In `inject_permanent_extended_faults`, draw and apply the two cuts only under a new option, and run the seeds both ways.

A second model-run review, by reading only, found the first three of those weaknesses repaired.

## The final review

A third model-run review, which changed no test, read 05fb7e6, 100bd6c, 879b96c and every change to an existing test from
c4c3401 to 180b3e0. It found two weaker tests, and both are repaired. It ran scripts on released binaries, but not the suites
of f65d1ca and 2df6c76, and no full-scale run. For the other eight groups it relies on the first review.

**All 52 planted bugs were detected.** The 42 with a `Test:` line outside hearth-log ran on 0a7dded. The other four, and the six
with a `Promise:` line, ran on eddde62. Each of those six broke its promise on seed 1, where unpatched binaries had no violation.

| Test | Verdict | Evidence |
|---|---|---|
| mirror/slow_upload_is_not_rebuilt | Was weaker; restored in 02671a0 | An upload that never finished passed. The timeout is now 440 s instead of the first 280 s, since one builder needs 375 s. Four runs passed in 253 to 298 s. |
| `ignored_signal_extends_no_socket_timeout` | Was weaker; restored | 7368101 dropped `writev` with SIGWINCH. Read only. |
| ef55aaa, d347f48 | Covered | Each new test failed with its fix reverted. |
| `liveness --extended-faults`, planner scenarios (05fb7e6, 879b96c) | Restored | The first workload has its draws again. CI runs both workloads and all scenarios under both versions of the rules. Read only. |
| mirror/disputed_output_lost | Valid replacement | Like the original, it fails on 8aa4b1e, where its control passes, and passes on f65d1ca. The original now fails without its fault too. |
| scheduler/inconclusive_named_output_hidden (100bd6c) | Restored | It fails on 4ae497b, and passes now. |
| `one_of_two_responders_cannot_falsify_unfinished_counts` | Valid replacement | It still rejects the forged count, and no client can choose between two responders. The split into `waiting` and `building` can be forged again since b27bf63, which is listed as open. Read only. |
| loss_model.rs | As strict | It exempts commits before the first contact. At a15b31a its six earlier tests also passed without that, given their earlier condition on acceptances. |
| log/missed_replacement_blocks_election | Valid replacement | It fails with the exchange of amendments disabled. Its set-up does not work on 4ae497b. |
| log/two_restored_founders_fork_grown_log, sandbox/partly_failed_read_is_signed | As strict | Each fails on a binary without its fix, and passes with it. |
| `one_full_upgrade_installs_compatible_files_and_every_i386_rebuild` | As strict | A new case shifts its draws. The earlier draws pass too. |
| `short_counts_and_faults_that_the_build_causes_are_part_of_its_result` | As strict | It accepts a second behavior of the kernel, and requires the same of the sandbox. Read only. |
| The other changes | As strict, or stricter | They move code, add cases, or turn expected failures into required tests. Read only. |

scheduler/builder_power_loss_loses_accepted_output once failed its set-up under load. bugs/scheduler/builder_power_loss_loses_accepted_output.md has the likely causes.

## Runs of the baselines

A fourth model-run review, which changed no test, built f65d1ca, 2df6c76 and 7787a29 and ran their tests on an overloaded machine.
It also compiled the old tests against 7787a29. Temporary copies of simulate.rs printed each simulation's parameters. The old planner
scenarios used the new network.rs, and changed signatures were adapted. tests/promises and `hearth-bench faults` used release
binaries, the current ones from before the fixes that follow 4599197.

| Suite | f65d1ca | 2df6c76 | 7787a29 | Old tests on the current code |
|---|---|---|---|---|
| simulate.rs | 20 pass, 70 simulations | 20 pass, 76 simulations | 21 pass, 2 expected failures, 192 simulations | f65d1ca: 18 of 20. 2df6c76: 1 of the 2 that differ |
| Planner scenarios | 25 pass | 50 pass | The 15 that match `storage` pass | f65d1ca: 21 of 22, without reports.rs, which does not compile. 2df6c76: 46 of 50 |
| queue_tests.rs | 7 pass | 9 pass | 16 pass | All pass |
| run.rs | 4 pass | 6 pass | Not run; it adds one assertion to 2df6c76 | f65d1ca's rollout with a colluder, a crash and bad sources passes |
| age.rs | Passes | Passes | Passes | The file is unchanged |
| single_faults.rs | Absent | Passes | Passes, with the exit status | Not run |
| workload.rs | 11 pass | The test of links **fails** | That test passes | Does not compile |
| tests/promises, seed 1 | 25 faults, 542 installs, 1,189 answers; passes | No binary was built | 24 faults, 543 installs, 1,075 answers; passes | 2df6c76: only the release counts differ |
| tests/promises, seed 2, `--partitions` | 28 faults; passes | No binary was built | 29 faults, then 6 connection cuts; passes | Not run |
| `faults`, seed 1, 15 s | 17 faults; passes | No binary was built | 13 faults; passes | The options are unchanged |

The counts in the last three rows depend on the load, and each is from one run. Every simulation of either baseline has a current one in the same
test, with the same simulator seed, noise mode, and numbers of operators, faulty operators and node faults. Every planted bug of the baselines
remains, with the same faults; none was run. Seed 9112 and full scale were not run. A first attempt ran all four old run.rs tests on the
current code beside other suites on six CPUs. None had finished after 6.5 minutes, and it was stopped.

### Where the current tests are weaker

1. **simulate.rs covers only version 0 of the rules**, apart from one expected failure. The baselines simulated the rules of their new
   networks. With `replica_count` 5, and so the latest rules, 18 of f65d1ca's 20 tests pass. One fails for the next reason, and one on `NeedsLocalBuild`, as below.
2. **No test bounds the runs of a hopeless action under the latest rules.** On 400 operators it took 19 runs on f65d1ca and 30 on
   2df6c76. It now takes 20 under version 0, and 22 with five replicas. The expected failure accepts any count above 20.

### Why old tests fail on the current code

| Test | Result | Verdict |
|---|---|---|
| Poisoned speculation | Seeds 1 and 2 have no poisoned run without noise. f65d1ca had 252 on seed 1, and 2df6c76 had 397 on seed 2. | No weaker: five current cases have 41 to 343. |
| `nondeterminism_of_either_kind_settles_and_disputes_no_other_package` | It expects `Blocked` dependents when three operators split, and gets 199 other violations. | No weaker: the current test requires exactly the dependents to be `NeedsLocalBuild`. |
| Release counts of 2df6c76's tests/promises | In each of 44 releases, one package moves from `installable_count` to `needs_local_build_count`. | No weaker: a5dde89 follows a changed rule. |
| Restoration in 107 runs | It took 209, because the new network.rs overwrote the test's lost outputs every second. It passes once both have the same list. | No weaker; counted as a pass above. |
| `a_superseded_action_resumes_when_its_lost_input_returns` | Its set-up needs a record of the output. It passes with a delay of 1,500 ms instead of 200 ms. | No weaker; counted as a pass above. |
| Three tests of `ActionStatus::Abandoned` | f1c22e0 removed that status, and the log ignores their speculative output. | Replaced by tests of the new behavior. |
| `a_hung_recipe_holds_few_slots_and_none_once_it_is_removed` | Six runs remain 1 s after the removal, instead of none. | A looser bound on an idle fleet: the recorded cost of 7506182. |

### Changes from 4599197 to 0ebd754

No assertion was removed or relaxed in a passing test. All but the first row were only read.

| Test | Verdict |
|---|---|
| log/restart_after_accepted_loss_keeps_epoch, log/empty_disk_forgets_accepted_epoch | Valid replacements. Both fail on 4ae497b with their original symptoms. |
| log/one_way_cut_blocks_comparison (a102946) | **Weaker.** If the new replica has become the leader, the set-up's append now succeeds. The script then stops a follower, and needs no election. It should check which replica leads before it stops one. |
| sandbox/go_timers_depend_on_load | A valid expected failure. But it was the only script that starved Go's tickers, which is the test that the journal names for the fix of skipped ticks. |
| mirror/fsck_reports_requested_output | The same assertions. It no longer requests the output during the first scan, which failed its set-up. |
| log/recovery_waits_for_unprobed_retired_replica, log/crash_keeps_abandoned_index | The same assertions, with another set-up. |
| log/accepted_loss_keeps_retired_voters, log/acceptance_omits_wiped_added_replica | Stricter: a refusal no longer passes. |
| The Rust tests | They follow changed signatures, or add cases and assertions. |

### Repairs after that review

Another model-run change made these, to tests only.

| Test | Repair | Result |
|---|---|---|
| tests/simulate | One binary runs all 21 passing tests under version 0 and under the latest rules with five replicas. | All pass with the same limits, except the 22 runs below. The longest test, which sets the duration on 32 cores, took 210 s of CPU against 203 s under version 0, on an overloaded machine. |
| `a_hopeless_action_takes_at_most_22_runs_with_five_replicas` | New, beside the expected failure for 20. | 22 runs on 400 operators with or without noise, and 21 on 100 with noise. |
| `a_hung_recipe_holds_few_slots_and_none_once_it_is_removed` | Restored as an expected failure, since [it was not wrong](bugs/scheduler/removed_hung_recipe_keeps_idle_slots.md). | 6 runs under both versions. |
| log/one_way_cut_blocks_comparison | Before the crash it rejects connections to the first leader, and waits until the new replica follows it. The new replica cannot win a vote until that leader is dead. | 40 of 40 passed, and so did 40 of a temporary copy that first made the new replica lead. Half ran on two busy CPUs. Both fail on the parent of cfe5dbe, which lacks the fix. |
| sandbox/go_timers_on_starved_cpu | The starved script of b87366fb. It passed once in 99 s, but its busy processes end after 60 s, so they now start with the build and not with the compiler. | In one of six runs, a reset ticker counted 400 ms. That fits the open bug of a tick that expires before `Stop`; the cause was not traced. |

## Review of the repairs

A fifth model-run review, which changed no test, read every change to an existing file of tests from 0ebd754 to 7740cc6.
It ran existing binaries: the scripts on those of fed18c6, and the Rust tests as the author of 40d333f had built them shortly before that commit.

**The five weaker tests are restored, two of them only as expected failures. One other test has become weaker:**
018b15c ends `concurrent_seek_extends_no_read_of_equal_blocks` after 3 s, where it always made 5,000 reads. No baseline has that test.
A temporary copy that counted them made all 5,000 in 12 of 12 runs on an overloaded machine, but only 80 to 95 in six runs on two CPUs
beside twelve busy processes. Without the fix it failed in all 18 runs: at the first read when starved, and otherwise by read 153.
sandbox/concurrent_seek_extends_read_of_equal_blocks still makes 20,000 reads, but CI does not require it.
The 3 s limit was removed after this review. The test makes all 5,000 reads again, and took 1.4 to 9.3 s in ten runs on an overloaded machine.

| Test | Verdict | Evidence |
|---|---|---|
| tests/simulate | Restored | All 45 pass, two as expected failures. Every case runs under both versions of the rules, and only the next row's limit differs. |
| The runs of a hopeless action | Bounded again; the bug is open | Under the latest rules, the passing limit on 400 operators is 22. f65d1ca's 20 is an expected failure. 2df6c76 bounded only each level there. |
| `a_hung_recipe_holds_few_slots_and_none_once_it_is_removed` | Restored; the bug is open | It has the steps and assertions of 2df6c76, and fails as expected with 6 runs. The looser test passes beside it. |
| log/one_way_cut_blocks_comparison | Restored | It requires that the new replica does not lead after the crash, so an election is needed within the same 45 s. One run passed. A build of cfe5dbe's parent timed out, so its failure there was not repeated. |
| sandbox/go_timers_on_starved_cpu | Restored | It has the load and the expected durations of b87366fb, and only the compiler is no longer starved. One run passed, which does not outweigh the failure above. It fails on 4ae497b, but so does the script without load. |
| mirror/fsck_reports_requested_output | The same assertions | One run passed. It also passes on 4ae497b, so this review did not see it detect its bug. Whether that release has the bug was not established. |
| scheduler/builder_power_loss_loses_accepted_output | As strict | The same limits and assertions. One run passed, and on f65d1ca it fails with an accepted output that no mirror serves. |
| scheduler/liveness_seeds_miss_bound | Stricter | It adds a seed. Read only. |
| `an_override_never_applies_to_a_later_outage` | The same assertions | Its set-up now locks the override's file, since 10e6674 ignores an override whose command has ended. Read only. |
| The other changes | As strict | They change comments, share a set-up or add cases. Read only. |

## After epochs

A model-run comparison with c4c34014 found these tests weaker. The author of the repairs below did not write the epochs.

| Test | Now | What no longer applies |
|---|---|---|
| epoch_model.rs | It again has four lost disks, a growth from one founder, and an accepted loss beside a restored backup | The variants that saved a declaration without its term: a declaration holds none |
| log/missed_replacement_blocks_election | Two followers miss the replacement again by default, and log/one_follower_misses_replacements runs the case in which it succeeds | That replacement itself: the leader refuses it during the partition. The script requires the refusal, and then the election |
| log/recovery_waits_for_unprobed_retired_replica | It requires that replicas 4 and 5 stop, and that no signer does | Resuming without an operator. The signers are no majority of those two replicas' charter, and founder 3 cannot recover without dialing |
| log/abandoned_voters_start_epoch | Founders 2 and 3 must serve every acknowledged yank and accept an append before any reset. Founder 1 must stop | Founder 1 rejoining by itself. A minority of its charter must not be able to discard its amendments |
| log/successive_accepted_losses, control | The same | The same |
| log/empty_disk_forgets_accepted_epoch | It repeats the original command with one replica, which must be refused and save nothing | That command's success: a certificate needs a majority's signatures |
| log/uncommitted_amendment_blocks_new_replica | Unchanged | Nothing: only the set-up changed, and it requires the same disks and now also that no follower logged the amendment |
| scheduler/builders_ignore_added_scheduler | It no longer exits at the refusal, and replaces the scheduler after 40 s | A charter without schedulers, which the leader refuses |
