# A review of the tests that were weakened before a58d3112

A model-run review, which wrote none of these changes, read each of them. It ran scripts on the release binaries of a58d3112, at a load of 150 to 300
on 32 cores. A verdict without a run is by reading. [The earlier reviews](fault-test-comparison.md) cover older changes.

## Less strict, and restored

The product fails each restored script, so each is an expected failure. The looser script stays beside it, since it guards the rest of the behavior.

| Commit | Test | What it had lost | Restored as | Result |
|---|---|---|---|---|
| 559ec5c4 | client/lan_peer_serves_installs | The peer's rate limit after its pause. The workload changed because the test failed, and its limit of 90% was not shown to be wrong | client/limited_lan_peer_loses_share_after_pause | 87% in one run |
| 43e91960 | debian/dependent_misses_library_fallback | The consistent earlier release. It required the known cost instead. Its second machine's `+~r4` is right, since that build is newer and installable | debian/failed_dependent_gets_incompatible_library | `application` of release 1 beside the library of release 3 |
| 24c158f1 | log/recovery_waits_for_unprobed_retired_replica | A log that resumes without an operator | log/given_up_amendment_stops_recovery | No leader after 40 s |
| 8a538cfe | log/abandoned_voters_start_epoch, and the control of log/successive_accepted_losses | A founder that rejoins without an operator | log/given_up_amendment_stops_founder, for both | The founder serves no yank |

The last two conflict with a deliberate rule: a minority of a charter cannot make a replica discard that charter. The looser scripts require that rule, and
[no rule satisfies both](bugs/log/given_up_amendment_stops_recovery.md).

## The others

| Commit | Test | Verdict |
|---|---|---|
| 05d4faa5 | `a_refuted_speculative_closure_is_kept_until_its_dependent_has_a_verdict` | Valid replacement. The original required the deletion of an output that had dissent, which docs/blobs.md already kept "always". The new output `old` is evictable only after the last entry, and each update enforces the quotas before it ends, so the refuted output is still checked after a pass that could delete it. It must still be deleted after the verdict |
| 8a538cfe, 7eecc31e | loss_model.rs | Valid replacement. epoch_model.rs keeps lost disks, growth, abandoned voters, a second loss, backups and a crash during a copy. The dropped variants are of clock epochs and declarations, which certificates replaced |
| 28625afc | Four fork scripts | As strict. The assertions are the same, and the set-up now also requires that the follower lacks the amendment |
| 5f8b6868 | planted_bugs/opposite_one_way_cuts_stop_log.patch | **Undecided.** It lost one of two hunks. Only a run shows whether the simulation detects the rest, and none was made |
| cc43876b, 0ff2fddf | The outage of a site | Already restored: the original comparison and limit are a listed expected failure, and the added case has a lower limit |
| b14551a4 | hearth-evidence, sources.rs | Valid replacement. The original failed whenever the repair was faster than the client's retries. A success now requires the original bytes on disk |
| beeef59e | hearth-mirror, handover | As strict. The test was a second writer, whose temporary files a mirror deletes by design. A mirror spares its own, and the blobs still arrive while it runs |
| 33eb8c0b | `hearth-bench run` | A looser timeout of an untimed set-up, which checks no promise. A mirror of `large` is unhealthy for over 200 s after its start. The two runs with a stub show nothing about `/health` |
| 1a1d2a0e | The set-up of `large` | An easier workload, but optional and off by default. The caches' collapse that it avoids is a bug, and only 10,000 builders show it |
| 06a315e4 | benchmarks/timer.py | Valid replacement. A 429 is the right answer to the benchmark's own burst. The wait counts in the sample, and still fails after 60 s |
| 111a569b, bc3b1f07 | The runner | No script's limit or workload changed. More cores mean less incidental load, and `tests/run-all` still runs intermittent scripts |
| 48f9f7ba, 684cc5fe | Five scripts for old clients and builders | They tested programs older than 0.1.0, whose support the changelog ends. They were removed, not fixed |
| 48f9f7ba | sandbox/go_timers_on_starved_cpu | Its assertion is unchanged, and only its header was stale. It passed six of six runs. At the earlier rate of one failure in four, that has a probability of 18% without a fix |
| 7afb66d2 | The independent checker | Both corrections follow the manual: the wait of 60 s for a variant, and `building` for an unbound output. That checker's code was not committed, so only its description was read |

## Scripts that no longer ran

| Scripts | Cause | Repair |
|---|---|---|
| Those that load debian_own_versions.sh | With `HEARTH_C4C34014`, the old program got a network, a collection and a home that the current one had written | The old program founds the network, imports, publishes, sets up apt and installs. Then the nodes and the method are upgraded. Imports after that are emulated, as without the variable. No assertion changed |
| client/old_manifest_refuses_installed_yank | The old client read the current one's home | The current client computes the yanked version in another home |
| sandbox/go_build_changes_later_dates and _fraction | Go's test keys were refused | The root allows private keys in Go's sources |
| debian/apt_update_waits_for_obsolete_builds | `memory_cache_bytes = 1` lacked a unit | `"1 B"` |
| log/damaged_partial_tile_served | Level 0 has no file any more | It corrupts `leaves` and `hashes-1`, from which that tile is computed and checked |
| upgrade/upgrade_under_load | It required rules of version 2 | It requires exactly one leaf of the highest version that the replica implements |

The two scripts that need 4ae497b were not run with that program. The first passed with c4c34014 as the old client.
