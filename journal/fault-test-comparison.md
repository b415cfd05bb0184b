# An independent comparison of the fault tests

A model-run review, which wrote none of these tests, compared d9ec7cb with f65d1ca and 2df6c76. It ran binaries of the
slightly earlier 29ac67d, which lack the latest planner changes, and every unmodified test passed. It ran neither baseline,
reverted no fix, and has not tested the edits that it proposes.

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
| Fixes without tests | **Incomplete** | The eight new tests pass. ef55aaa and one part of d347f48 still have none. | Yes |
| Planted bugs | **Incomplete** | All 52 patches apply, and none was removed. Since the real run on a5dde89, `acknowledge_before_replication` and `repeats_prove_nothing` have changed, so they need another. | No |

## Tests that changed later

| Test | Verdict | Reason | Ran |
|---|---|---|---|
| log10/removed_founders_continue_fork (9f9e7f7) | **Weaker** (1) | It still detects its bug, and the old assertion was racy, since the mark needs a read barrier. But one failed `/health` request now suffices for the third founder. With 20 s more, all three stopped in 9 of 9 runs. | Yes |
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
| clients2/go_build_changes_later_dates, three Go scripts | Stricter; equal | It compares nanoseconds. `UnixNano()/1e6` gives the same values. | No |
| scheduler/policy_change_during_escalation | Unchanged | It took 50 of its 100 s on 29ac67d. It reportedly takes 83 s now, and failed once under load. | Before the change |
| Planner scenarios under the latest rules | As strict | No assertion was removed, but they no longer cover the earlier rules. | Before the change |

## The smallest edits

1. After the wait, require for 10 s that every founder that still runs fails both `/health` and `/v1/state`.
2. Replace `{ echo "no output is inconclusive"; exit 0; }` with `fail_setup "no output is inconclusive"`. That ends the
   vacuous pass. Restoring the coverage needs a new trigger, or a test of `disputes` with an inconclusive named output.
3. In `a_claim_that_no_signer_corroborates_expires_within_a_minute`, assert after the 15th iteration that
   `queue.list_missing_blobs(Some(get_key(0)), 0).blobs.contains(&output.blob)`.
4. In `inject_permanent_extended_faults`, draw and apply the two cuts only under a new option, and run the seeds both ways.

A second model-run review, by reading only, found the first three of those weaknesses repaired. These remain:

- CI runs `liveness --extended-faults` only with the cut links, and no longer with the mode's first workload.
- mirror12/slow_upload_is_not_rebuilt.py was changed after a failure, and no longer requires the upload to finish.
- Almost all planner scenarios and both liveness runs of CI use version 0 of the rules, while a network uses version 2.
