# Run-time replacements

A fix to a core library reached most users only after the whole rebuild. A replacement needs the library's build and one check.

## Promotion

A client that predates replacements must not get `pending` on `stable` for the length of a rebuild.

| Option | Result |
|---|---|
| `promote` counts replaced packages as installable | Rejected: it does exactly that to old clients. It remains as `--allow-regressions`. |
| `promote` waits for the rebuild, with an option to go early | Rejected: by default `stable` gets no fix sooner. |
| **The target keeps its packages, and names the source's check** | Chosen. The c4c34014 client installs, upgrades and syncs as before. It needs no second quorum. |

## Where a release names its bases

| Option | Result |
|---|---|
| In the check's recipe, with its channel | Rejected. A release that accepts every package would need a query for an absent check in each install, and the log must confirm an absence. Each channel needs its own check. |
| A release field | Rejected: every node must upgrade. |
| **The last line of the signed message** | Chosen. Every bundle has it, so a release without one costs nothing. The check then states only which contents it compared, and holds on any channel of the domain. |

The check's version is a digest of the new libraries and their declarations, without the bases. With a sequence number two channels would collide, and with the
bases an unrelated release would withdraw the fix for a quorum whenever a base accepted another tested package.

## When a fix ends

Each path had its own guard, and reviews found four that lost a fix or revived a withdrawn one. Three rules replace those guards.

| Rule | Rejected |
|---|---|
| One function checks the successor of a release for `publish`, `review` and both forms of `promote`: no replaced version is installable again | `--allow-removals` as an override: scripts pass it on every call. Refusing a stale base instead of dropping it: the only way on would be a yank, which also withdraws the other libraries |
| The client checks the resulting closure against the installed one, whichever branch produced it | A condition in each branch of the plan: that is how the faults arose |
| A check's version lists its libraries, and a yank covers every superset | Comparing with the previous check when publishing: it forgets after one release, and misses a late yank. Covering any check that shares a library: the yank of a second fix would withdraw the first |

## After the yank of a later fix

A promoted second fix overwrote the name of the first check. After its yank, `upgrade` and first installs exited 0 with the unfixed library.

| Option | Result |
|---|---|
| `yank` publishes the first check again | Rejected: a yank on `staging` holds on every channel that names the check, whose keys the maintainer may lack. It is two appends, and `--undo` needs a third |
| The client reads earlier releases until one names another check | Rejected: every release of the target keeps the trailer, so the number of queries has no bound |
| **A line `fallbacks=` before the trailer lists the earlier checks** | Chosen. It costs a query only after a yank. Clients of 0.2.0 read only the last line, so they behave as before |

A lock or a pin records the index of its check. Without that, `yank --undo` of the newer check would change a locked closure.
A test with liblzma found that a package which was already rebuilt for the first fix kept the withdrawn library: the fallback changed nothing in its base, and an upgrade may
not take an older one. Such a base now supplies its closure unchanged.
Only the yank of a check selects a fallback. If a refusal by the policy did too, an installed fix could move to an older one without any yank.
The yank of a library's version refuses the closures that have it, as for any package, and no longer ends the fixes of the check's other libraries.

The log's comparison counts a replaced package as pending in both releases, so `promote` to a rebuilding target saw no regression when the source's check was
yanked, failed or pending. It now compares the replacements too. It also added the target as a base each time, so the eighth unrelated promotion dropped the only useful one.

A promotion check stops the promotion of a replacement unless it waits for a dependency. Requiring all of them would wait for the whole rebuild.

## What a comparison cannot see

- The sandbox merges a package's outputs, so the check misses a file that moves to another output. The client therefore requires equal `outputs`.
- A dependent may use a package that only the old library brought. The client refuses a library that drops one.
- Two swapped fields of `z_stream` pass every comparison of symbols. The earlier build of a dependent, as a test, fails on them.
- `/pkg` is read-only in a build, so tested programs run from `/src`. Giving them their own paths needs a new sandbox profile.

`review` at first exited 0 for a check that had failed in the previous release too, as for any package. The test with upstream zlib showed that.

## Measurements

The targets: `fix_p99_ms` is at most twice `fix_idle_ms`, and `all_p99_ms` at most 1.02 times that without a replacement.

Release binaries ran `hearth-bench generate deep --scale 0.02 --time-factor 0.01 --seed SEED` on real processes. The four variants of a row ran at the same time on a shared
32-core machine. The seeds were chosen beforehand. *Two changes* is the workload of `--second-fix` without the check's line in `packages.jsonl`. Times are in seconds, and no run had a violation.

| Seed | Load at start and end | `all_p99_ms`: plain | `--replace` | Two changes | `--second-fix` | Fix / idle: `--replace` | `--second-fix` |
|---|---|---|---|---|---|---|---|
| 9101 | 88, 25 | 41.1 | 40.6 | 51.0 | 55.5 | 0.86 / 0.59 | 9.92 / 6.82 |
| 9101 | 20, 15 | 38.5 | 39.6 | 47.7 | 53.2 | 0.80 / 0.43 | 7.46 / 6.20 |
| 9102 | 25, 32 | 48.0 | 44.1 | 62.8 | 53.4 | **0.31 / 0.12** | 0.53 / 0.34 |
| 9102 | 15, 66 | 45.7 | 45.7 | 55.0 | 58.0 | **0.61 / 0.18** | **0.83 / 0.36** |
| 9103 | 32, 20 | 27.5 | 31.4 | 33.0 | 31.3 | 1.30 / 1.11 | 1.36 / 1.03 |

**The fix's target held in 7 of 10 runs.** The three misses have the shortest builds, 0.1 and 0.4 s. In the eight runs with builds under 2 s, the fix took 0.19 to 0.48 s longer than on
the idle network, whatever their length. The simulator, which has no CPU time, gives 0.13 and 0.35 s for seed 9102, about the idle times. So the likely cause is the nodes' work on the whole release,
which the time factor does not shorten, and not a wait for slots. Publishing takes 0.03 to 0.16 s of it; the rest was not traced.

**The rebuild's target holds for the means, but five pairs cannot resolve 2%.** The means have the ratio 1.003 for `--replace`, and single pairs 0.92 to 1.14. `--second-fix` takes 1.25 times as long as
the plain workload, because a second change restarts part of the rebuild. Against the same two changes without a replacement, it is 1.008, with pairs from 0.85 to 1.12.

The simulator ran the same workloads with 20 seeds of the draws each (`simulate --replica-count 5`). Each ratio of means has a standard error of 2 to 5%.

| Seed | `--replace` / plain | `--second-fix` / two changes |
|---|---|---|
| 9101 | 1.023 | 1.025 |
| 9102 | 1.035 | 1.011 |
| 9103 | 0.972 | 1.011 |

Earlier runs of 0.2.0 on the same seeds had a load of 80 to 270. There the fix took 1.16 to 2.50 times the idle time and missed in 3 of 6 runs, and `--replace` gave 0.84 to 1.23 times the plain `all_p99_ms`.
Twelve runs at once, at a load of 350, all timed out after 400 s.

`tests/interop/replacement.sh` patches upstream zlib. The fix reaches the dynamic dependents before their rebuild, the static one is reported as affected, and a removed symbol fails the check.
