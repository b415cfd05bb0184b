# The independent check

The fault benchmark shares its authors and its libraries with the product. This check was written by a model that wrote
none of the product, from the docs and the wire types, and it uses only the release binary, its endpoints and its files.

## Promises

| | What `tests/promises` demands |
|---|---|
| P1 | Every tree in a store hashes to its name, also after a kill. Each installed output has valid first votes of three operators under the install's checkpoint. The closure is that of the published recipes. A failed install changes no profile. |
| P2 | Each acknowledged record and release is at its index. Every leaf, tile and checkpoint that was served agrees with the final log, and a majority signed each checkpoint. No query hides a record. |
| P3 | Stateless reads never go back, on any replica. A verdict is `accepted` exactly if its checkpoint covers the evidence. A client never refuses what it accepted, or takes an older release as the latest. Replicas and mirrors catch up in 30 s. |
| P4 | Every scheduled action has a verdict 120 s after healing, unless no mirror holds its speculative input. Each binding has three operators, and no operator has two votes. |
| P5 | A mirror serves no frame with a wrong checksum, and a store holds no unaccepted output. After healing, an install succeeds past each of eight bad sources. |

These were tried once, by commands: disputes, failures, waivers, named rules, subscriptions, revocation, stale and
replayed releases, a forked log, loss of all mirrors, a wiped majority, a cache before a corrupt upstream, `fsck`, `gc`,
`rollback`, concurrent installs, bad policies, recipes and URLs, and control characters in names and logs.

## Method

A devnet has five replicas, two schedulers, three mirrors and seven operators. Two publishers, ten query threads, six
clients, a tile reader and a forger with four keys run while one thread for each role kills, pauses, wipes, rolls back or
corrupts nodes. BLAKE3, Ed25519, NAR, recipe and action ids and Merkle roots are recomputed in Python.

One binary with the planted bugs `skip_hash_check`, `stale_pending` and `count_by_key` gave 2 violations of P1, 256 of P3,
33 of P4 and 76 of P5. The planted P2 bugs are [below](#planted-p2-bugs).

Not covered: the draw (seven operators pass by the count clause), one-way partitions, power loss, replica replacement,
TLS and peers.

## Findings

| Finding | Outcome |
|---|---|
| An action scheduled on a losing speculative input stayed pending for good, against P4: 10 in the first run | fixed; seeds 1 and 8 failed before and pass after |
| A recipe could name a source outside the collection, so `publish` put private keys into the log | fixed and rechecked |
| A replica without a majority answered `/health` with 200 | fixed for the leader, then for the remaining follower; rechecked |
| `audit --log` passed a fork of the checkpoint that the client had stored | fixed and rechecked |
| A cache with a directory upstream served no evidence | fixed and rechecked |
| A platform that no operator builds was published and waited forever | fixed and rechecked |
| `status` exited with 4 for an unknown package | fixed and rechecked |
| `fsck` gave a useless hint for a damaged `state` file | fixed and rechecked |
| `status` explained a failed package as a dispute | fixed and rechecked |
| The docs lacked the draw's algorithm, and a table in `evidence.md` was garbled | fixed and rechecked |

A wrong turn: after the first finding, the P4 check exempted actions that no release resolves to, because the scheduler's
page did. That weakened a fixed promise, so the scheduler changed instead and the check is strict again. Seeds 2 to 7 ran
under the weaker check.

## Outcome of the first check

Fourteen runs of 40 to 120 s on four builds, on a machine at a load of 20 to 125 on 32 cores, had 614 faults, 15,633
acknowledged records, 102,037 queries and 12,741 installs. They showed no violation of P1, P2, P3 or P5, and the slowest
catch-up took 0.9 s. Three showed the P4 finding. With its fix, seeds 1, 8 and 9 pass with no action exempted.

## Review of the changed fault tests

A second model, which wrote neither the product nor the checks, read every change up to 3669a9e to the checkers, limits,
timing, workloads and seeds of `faults`, `run`, `simulate`, `tests/promises` and their scripts. No seed was replaced and no
promise's time limit was raised. The scripts and the planted patches had not changed.

| Change | Verdict |
|---|---|
| 2910f00 exempted every speculative action from P4. 9ea468f narrowed that to those whose latest run failed to fetch an input | Still too weak: a fetch also fails during an outage, or before the upload. Now every healed mirror must answer 404, and the simulator looks at its mirrors at the end |
| 2910f00 let P1 accept a speculative action with its true output | Sound: installing one is a violation |
| fe4196f stopped the clients 1 s after catch-up, not at completion | Weaker: nothing observed the late acceptances. Restored. Holding the last fault until the deadline is stricter |
| a748b03 exempted the sample's actions, and took a mirror's timeout for a missing blob | Both removed. The scheduled actions now come from the final log |
| `tests/promises` started its 30 s and 120 s clocks after other waits, from its first commit | Too lenient. Both now count from healing |
| 4b97866 gave a simulator test slow forgers in place of instant ones | It now runs both |
| 9ea468f raised that test's bound on poisoned runs from a fifth to a third | P4 needs the extra runs. The fifth is back for runs outside idle capacity: 123 of 1,878, and 602 of 2,357 in all |
| 7c63a75 ends a settled `run` at once | Sound: the checker still excuses only dependents of a truly nondeterministic package |
| 2785bf7 limits `run` to 12 installs at once, and 5ce1b78 starts builders after their delegation | Lighter load, to stay within descriptor and connection limits. The checks are the same |
| e5d2448, 7120955, 8893654, d5adfc9, 632c703, e65b0c9, a95995a | Moved code, or more checks |

The threat model did not state P4's one exemption, and now does. The corrections are 10218ea, 61dd5c0 and its parent, and
a model that did not write them reviewed them. Results of `faults` from before 10218ea used the weaker exemption. With the
strict one, seeds 1 to 32 pass. Seeds 13 to 32, whose reports were kept, scheduled no action on a losing input, so
`tests/promises` and the simulator are what tests that path.

## Planted P2 bugs

The outside check at first passed both: none of its faults left an acknowledged entry on few replicas and then took those
away. Two new faults do. The table gives the violations of P2 for seeds 1 and 2, at 90 s each.

| Faults | `acknowledge_before_replication` | `vote_from_wiped_disk` | No bug |
|---|---|---|---|
| The first set | 0, 0 | 0, 0 | not run |
| Also `wipe_latest_copies`, and `isolate_leader` with the leader's disk kept | 0, 0 | 245, 411 | 0, 0 |
| The same, with the isolated leader's disk wiped | 320, 529 | not run | 0, 0 |

## Rechecks

The first two failed on 6122ace as reported. The three commands were rechecked on the release binary of 3669a9e.

| Finding | Recheck |
|---|---|
| `/health` without a majority | With three of five replicas paused or killed, with or without the leader, both others answer 503 after about 3 s |
| `audit --log` on a fork | After every node was rolled back, it exits with 5 for the shorter log. Once the log has grown, it exits with 5 and saves the proof |
| `status` of a failed package | It prints `failed`, and "the operators report that it fails" |
| The draw's documentation | A Python program that follows `policy.md` gives the example's order and its threshold of 12. The table in `evidence.md` is whole |

## The repeat after the last fixes

On 3669a9e, seeds 21 to 26 ran once each, side by side for 90 s, at a load of 35 to 82 on 32 cores.

| Faults | Acknowledged records | Queries | Installs | Actions with a verdict | Exempt from P4 | Slowest catch-up | Violations |
|---|---|---|---|---|---|---|---|
| 380 | 9,372 | 51,160 | 8,015 | 3,500 | 11 | 1.3 s | 0 |

Seeds 11 to 13 on 6122ace, without the two new faults, and 14 to 16 on 10218ea also had no violation.

## The check after pipelined replication and bounded mirrors

A third model, which wrote none of the product, listed the promises again and added what `tests/promises` lacked.

| Promise | Added check |
|---|---|
| P2 and P3 with many append requests in flight, and across one-way partitions | `--partitions`: each read is delayed independently, connections are reset, and blocked bytes arrive after healing |
| Another scheduler takes over, and one planner remains | A release must become installable while the planner is isolated. It took 3.0 to 5.0 s |
| A mirror repairs its copies, and a lost accepted output is rebuilt | Every accepted output must reach every mirror, also after files of running mirrors are deleted and corrupted |
| Data of an earlier build stays valid | `--previous-hearth`, with the build from before these changes |

Each run had 90 s of faults, two at a time, at a load of 6 to 300 on 32 cores. None violated P1 to P5, and the slowest
catch-up took 1.7 s.

| Build | Seeds | Faults | Acknowledged records | Queries | Installs | Runs that failed another check |
|---|---|---|---|---|---|---|
| d921d93 | 101 to 108 | 513 | 19,145 | 98,414 | 10,524 | 103, 104, 105, 108 |
| c57097f | 101, 103 to 106, 108 | 398 | 10,835 | 49,597 | 8,456 | 108 |

On d921d93, seeds 101 and 102 ran without the added checks. Seeds 103, 105, 106 and 108 used `--partitions`, and 104, 105
and 107 used `--previous-hearth`.

| Finding | Outcome |
|---|---|
| A lost output of a superseded release was never rebuilt if four or more releases were logged between that release and the action's `Schedule` entry. Seeds 103, 105 and 108 had 4 to 14 | Fixed in c57097f. A scripted case with 4 releases failed before it, and one with 12 is restored in 14 s after it |
| Under replica faults and partitions, `publish` exits with 3 and the hint "check the key" when fewer than a majority confirm its source blob. A retry can succeed, so the status should be 4. Nothing was acknowledged | Fixed in 9e161d1, which exits with 4; seed 108 showed it on both earlier builds. From the code: `find_missing_blobs` counts a replica that does not answer as lacking the blob, and `publish` does not upload again after `MissingBlob` |

The new repair check twice demanded more than the docs promise. Its author corrected both. Another model found them justified, but the first too broad.

- It demanded speculative outputs that no release uses and whose losing input is on no mirror. That was the only failure
  of seed 104. They now have the exemption of P4.
- It demanded a clean `fsck` for unbound uploads that the check had corrupted, which a mirror does not scrub. Seed 108 on
  c57097f had five. Only the runs of seeds 101 and 106 on c57097f used the corrected form.

These were tried once on d921d93, by commands.

| Case | Result |
|---|---|
| Publish and install with the earlier build, stop it, and continue on its data | The same checkpoint and package list. `fsck` of every replica, mirror and the client, `publish`, `upgrade`, `rollback`, `gc` and `audit --log` pass |
| An install under `strace` | Each of 48 and of 608 entries is flushed before the rename into the store. A tree with a symlink gets `syncfs` |
| `EIO` injected into the `fsync` of one file | Exit status 1 with the file's path, an empty store, and a successful retry |
| `tests/interop/store-faults.sh` | Passes |

Not covered: a mirror's memory limits, since these runs are too small to fill a cache; replicas of two builds at once; the
draw; and power loss on a replica.

### After the last fixes

Seeds 103 and 108 to 111 ran on 372d060. None violated P1 to P5, and two failed another check. A model that had not written
the correction reviewed each.

| Seed | Failure | Correction |
|---|---|---|
| 103 | The final read met a bit that the last fault had flipped. The replica refused, rebuilt its index in 0.7 s and answered again about 6 s after healing | The check retries until P3's 30 s have passed (a6d0cca) |
| 110 | An accepted output was on no mirror and was not rebuilt. No release resolves to its action, so the planner cannot find its recipe | The product is unchanged, and the manual's promise now covers only a release's outputs. The check exempts the others only if no mirror holds them (9841053). A later attempt did not repeat it: `mirror/unresolved_output_is_rebuilt` deletes the accepted output of a wrong speculation from every mirror and builder, and it was rebuilt in both runs. By reading, only an action of format 1 lacks its recipe now |

On the final code, 601a0de, a further model ran seeds 103, 108, 110 and 112 with `--partitions`, and all passed. It found three
gaps in 9841053: the devnet's own release counted as unused, a request could trigger the repair under test, and unused outputs
were no longer damaged. Meanwhile seed 1 had failed under the check's form before 9841053, on an orphan of the devnet's own release.
The check now asks a scheduler for that release's actions, reads the files, and deletes single copies of unused outputs. It does
not corrupt those. One more model reviewed this form.

## The check of format version 2

Another model, which wrote none of the product, ported `tests/promises` from `docs/formats.md`. Every id and leaf that it
models matched that page. Only the default `demand` of 1, and the names of the synthetic keys, came from the recipe parser.

| Promise | Added check |
|---|---|
| A refusal or "unchanged" needs the log's confirmation, through every command, endpoint and page | Linearizable reads before and after a query bound the log's size during it. The answer must be true at a size between them |
| P4 has no exception | Every scheduled action needs a binding of each output. A lost speculative input no longer excuses it |
| Runs are never mixed, and escalation and local builds need a dispute proof | Both are recomputed from the signed records, for a package of each cause |
| A local build needs consent | No install without `--build-locally` adds a local output to the store |
| A release is applied as a difference | Each release's counts equal those of its whole graph |

A client that never asks the log gave 9 violations of `answers` in 20 s, and none of any older check. `hearth-bench faults`
detected all six planted bugs: `stale_pending` with seed 3, the others with seed 1.

| Finding | Found by | Outcome |
|---|---|---|
| `install` refused a version whose yank was withdrawn, without asking the log | commands | fixed and rechecked |
| `install --release` and `sync` took a yanked version from a source of any age | commands | fixed and rechecked |
| A dependency on an undeclared output was published and waited forever | reading, commands | fixed and rechecked |
| With `min_size`, a replica that was cut off answered `pending` for an accepted action | commands | fixed and rechecked |
| A refuted action replaced the final one as a blob's producer | reading, a unit test | fixed |
| A mirror could evict the input of a refuted action that had no verdict | reading | fixed |
| A local build of 1 kB waited over 180 s in `syncfs` for other programs' writes | seed 3 | fixed |
| One source's empty or unrelated listing decided `search` | seeds 3, 4 and 5 | fixed; those seeds pass |
| A source can show another channel's listing as a match | seed 6 | listings are not verified, so the check now demands only that some release has the match; seed 6 passes that |
| `status` takes the latest sequence from an unsigned response, and its counts from one replica | reading | a stated limit |
| `diff` compares one operator's runs at two levels by default | commands | reported |

No fault test's seed, time limit or threshold was relaxed since 8aa4b1e, and P3 and P4 of `faults` became stricter. Three
things are looser or less independent. `faults` and `run` now read scheduled actions and votes through `hearth-state`. The
builders of `faults` keep their inputs, so a lost blob blocks fewer runs. `run` cannot check the bytes of an output that embeds
a local input.

After those fixes, seeds 3, 4 and 5 ran on 9bc04e4 and seeds 1 and 6 on e340f8a, as debug builds on a loaded machine. Seeds 3,
4 and 6 used `--partitions`.

| Faults | Acknowledged records | Queries | Installs | Other answers | Slowest catch-up | Last binding after healing | Violations |
|---|---|---|---|---|---|---|---|
| 258 | 4,314 | 13,867 | 4,364 | 9,978 | 6.5 s | 37.3 s | 1: the listing of seed 6 |

Not covered under load: the draw, waivers, yanks, eviction, and that `installable` implies stored bytes. The last held when
tried once by commands, as did an upgrade from 8aa4b1e during a rollout.

## The checks in detail

This is the state of [`tests/promises`](../docs/faults.md#the-check-from-outside) in release 0.2.0.

The check kills, pauses, wipes, rolls back and corrupts the nodes of a devnet, kills clients, forges records with one
operator's many keys, and serves bad responses from its own sources. Two faults let only the leader or only a bare
majority run, and then wipe up to a minority of those replicas. The seed fixes the choices, not their timing. After a
violation it keeps `history.json`, `violations.json` and the nodes' logs under `$TMPDIR`. With seven operators, it tests
the count clause and not the draw.

Its releases hold a package for each cause of nondeterminism, and dependents that do and do not embed a local output.

| Check | Beyond the five promises, it fails if |
|---|---|
| `rosters` | A roster change or snapshot differs from a replay by [the format](../docs/formats.md#roster). A curator changes the roster throughout the faults |
| `stages` | An output is bound at another stage than its cause requires, is escalated or local without a dispute proof, or changes its binding |
| `answers` | `install`, `upgrade`, `status`, `status --wait`, `why`, `diff`, `search`, a scheduler or the dashboard gives a refusal or "unchanged" that was true at no log size during the query, or an acceptance that the log lacks; or a release's counts differ from those of its whole graph |

After healing, every accepted output that a release uses or a mirror holds must reach every mirror within 120 s, also
after the check deletes and corrupts files of the running mirrors.

| Option | Adds |
|---|---|
| `--partitions` | Proxies between the nodes that delay, reorder and reset connections, and partition them in one or both directions. They also cut only the inbound or only the outbound connections of the leader, the planner or a mirror; clients still reach it. At the end, a release must become installable while the planner is isolated, and during each of those six cuts. |
| `--previous-hearth BINARY` | That binary, which must write format version 2 or 3, creates the network and runs the load for 15 s. `--hearth` then continues on the same node data and client stores. |

`tests/promises/replacements.py`, with the options `--hearth`, `--seed` and `--duration`, applies those faults while it
publishes and promotes chained [replacements](../docs/replacements.md), some with a failing check. It decodes the
recipes from the log, and recomputes every closure that an install may have. It also fails if a client returns from a
rebuild to its replacement, if the promoted channel refuses a package, or if the last fix does not reach both channels
through every bad source.

## The check of release 0.2.0's procedures

A further model, which wrote none of the product, ran a318260f as real processes at a load of 80 to 380 on 32 cores. Its
checker shares no code with the product, and compares each recorded answer with a model of the final log. The model
follows the documents, now also for roster changes, the weight cap and risk divisors. It detected 11 of 11 tampered histories.

| Runs | Faults | Procedures | Checks | Alarms |
|---|---|---|---|---|
| 20 | 1,061 | 122 | 669,602 | 5: three from one bug, and two from the checker's own rules |

Runs made while the checker was being written are not counted, nor is one with an invalid configuration.

| Procedure, under load and faults | Result |
|---|---|
| 40 joins of an empty replica, mirror or scheduler, 27 with a kill, a pause or reset links. The schedulers' log had 214,000 entries | No wrong answer. A failed copy of a snapshot fell back to a replay |
| 14 restores of a minority, and 12 of a whole log with an accepted loss. Some commands were killed first | The bug below. Backups of running and of terminated leaders held every acknowledged entry |
| 45 backups with a flipped bit, a truncated file or a deleted one | Each restore failed and left no log. The next backup repaired the damage |
| The upgrade from 0.1.0 by the changelog's steps | No violation |
| 10 drains, 8 with active runs, some with links cut | The mirrors held each output, and no record followed until `resume`, even after a restart |
| `export-repository` after 45 damaged files, without load | It repaired each one |

**The bug:** the backup of a killed replica omitted acknowledged entries and exited 0, because the commit index is saved
only every 3 s. Under load it lacked 88 leaves, which the mirrors still had. With the only mirror stopped and every disk
lost afterwards, 10 acknowledged entries were gone.

The author corrected two rules after they failed, and no other model has reviewed that.

- After a change of a mirror's URL, the check allowed 45 s for the handover, but a mirror waits 60 s for a variant that
  nobody uploaded. The timeout now starts after that wait.
- `status PACKAGE` counted a dependency as `building` while its `doc` was unbound, as the manual says. The check now
  allows that only if the report shows the accepted `out` and names outputs that are really unbound.

| Earlier lead | Measurement |
|---|---|
| `/v1/state` grows with the roster's history | 52 bytes before and after 100 changes |
| A builder that cannot reach the log keeps getting runs | With two of seven cut off, 1 of 15 small rollouts took 4.7 s instead of 0.3 s, in each of two runs |
| A change of replicas is slow on a long log | One replacement took 5.6 s at over 210,000 entries |
| A crowd turns `upgrade` into "not known" | Undecided: 24 threads of reads caused neither that nor any 429 |

Not covered: power loss, TLS, S3, `blob_store`, and `lost` during a handover.

## The check of 6030c1fb

Three models tested that commit on real processes, on a machine whose load average was 14 to 533, so no timing counts.

| Part | What ran | New bugs (model-labelled) |
|---|---|---|
| Histories | 25 runs under load, with 107,337 operations, 1,003 faults of 33 kinds, and checks that cover 127 promises, many in part. The checker found all 26 planted defects that applied | Rank 1: a damaged index [deleted the last copy of the log](bugs/mirror/damaged_index_deletes_last_log_copy.md). Two of rank 3 |
| Clients | 1,183 installs, 423 syncs and 195 promotions with stale sources and 97 faults; mutated locks; encoded keys | Rank 1: four false verdicts of `verify`, and two published secrets. Three of rank 2, on yanks |
| Upgrades and backups | Three rolling upgrades from a58d3112 with a rollback kept 2,445 receipts and 2,419 roots, and 292 challenges of its builds matched (`upgrade/rolling_upgrade_under_load`). 375 operations on mixed versions and 20 backups under kills lost nothing | Rank 1: a mirror's [rollback deleted its evidence](bugs/upgrade/mirror_rollback_deletes_evidence.md). One of rank 3 |

The histories and the upgrades under load showed no loss. Each loss came from a trigger that a tester derived from the code. Not covered: exhausted descriptors, peers, and the upgrade of dashboards and caches.

A fourth model then found 12 regressions in the next fixes of the sandbox and the client. One fix was undone, and three of the regressions are open.
Five more tested the other fixes for about ten minutes each, and found 37 bugs, 31 of them regressions. The [eight in the blob store](log-small-disks.md#sources) were undone, and the other scripts are listed as open.

## The check of d1665035 and of its fixes

Three models tested d1665035 on real processes, and six more tested the fixes that followed, for 10 to 25 minutes each. The load average reached 850, so no timing counts. Ranks are model-labelled.

| Part | What ran | New bugs of rank 1, 2 and 3 |
|---|---|---|
| Histories | 15 runs with 1,176 faults of 36 kinds and 833,959 checks; three used the binaries of 6030c1fb. The checker found all 45 kinds of tampering. 92 of its 93 alarms were its own errors, which its author corrected | 0, 1, 1 |
| Backups and recoveries | 162 pairs of backup and restore, 902 cases of damaged files, and 190 random steps on mixed versions | 2, 3, 0 |
| Clients and the sandbox | 3,400 concurrent commands under kills, 40 offline installs, and merged inputs on 8 hosts' settings | 0, 4, 3 |
| The fixes | Their diffs, and scripts derived from those | 3, 9, 15 |

23 of the last 27 were regressions, each found within minutes by a tester who had read the diff. So the first fix of a bug was often wrong, and so was the second. Three changes were undone:
[the launchers' fallbacks](bugs/client/other_machine_rewrites_launchers.md), [the eviction by uploads](bugs/log/upload_chunks_wait_for_evictions.md) and [the quota error for root layers](bugs/builder/large_root_misses_large_machines.md).

Shortly before the last fixes, a rolling upgrade from a58d3112 under load kept 818 receipts, and 103 challenges of its builds matched. The simulation passed the new seeds 840001 to 840120, and each of the 56 planted bugs that names a Rust test made one fail.

Three more models tested the last fixes, on commits up to baebaa2a. They found four more regressions and one older bug, and one of those is fixed.
One repeated the check of histories on 7052947d: 124,840 events, 943 faults and 876,435 checks, which name 135 of the 279 promises, many in part. No confirmed data was lost, and no wrong byte was installed.
Of its four alarms, one is [that older bug](bugs/client/rebuilt_base_hides_replacement.md), and two came from the checker and its harness. In the fourth, all mirrors failed `/health` for 85 s after a change of a mirror's URL, and the cause is unconfirmed.
It also found two rules of the checker that never ran, and several lax ones. Their stricter forms hold. Not covered: importers, Debian and power loss.
