# Figures of 0.2.0

These sections left [the manual](../docs/performance.md) because later fixes changed the code that they measure. "Current" means a58d3112 or a commit shortly before it.

## A smaller rebuild

A smaller rebuild, `--scale 0.15 --time-factor 0.0125 --seed 270110411`, ran three times each, alternately, from saved setups on the idle machine. None had a violation.
Its 60 operators need fewer votes.

| | 0.1.0 | Current |
|---|---|---|
| p99, s | 74.6, 74.7, 74.5 | **72.4, 67.8, 70.4** |
| p100, s | 139, 175, 135 | **160, 113, 170** |
| 90% of the demand, s | 55.0, 54.8, 53.3 | **54.2, 55.5, 53.4** |
| CPU time for each run, all roles, ms | 15.7, 15.6, 14.6 | 12.4, 12.7, 13.4 |

## Against the prototype

The first version of the whole job, commit 9e44993, models no links and no local builds, so this compares the scored actions on unlimited links. Both read the same
files, in three alternating runs on the idle machine. None had a violation.

```sh
hearth-bench generate deep --scale 0.1 --time-factor 0.005 --seed 270110403 --unlimited-links --output-directory workload
hearth-bench run workload --policy default
```

| Seconds | The prototype | Current |
|---|---|---|
| p50 | 12.2, 13.3, 10.0 | 7.9, 8.7, 8.0 |
| p99 | 44.8, 61.5, 46.4 | 23.7, 23.0, 22.8 |
| p100 | 75.4, 68.5, 86.4 | 40.4, 27.9, 23.8 |

## Simulated

`hearth-bench simulate workload --replica-count 5 --input-cache-gib 60` on `deep`. These are predictions: means of the seeds 811 to 813, with no violation.

| | p99 | p100 | 90% of the demand | Runs for each action |
|---|---|---|---|---|
| 0.1.0 | 546 s | 1,037 s | 252 s | 12.8 |
| Current | **495 s** | **826 s** | **229 s** | 11.5 |

`hearth-bench liveness --replica-count 5` meets its [bound](../docs/faults.md#liveness-in-virtual-time) in all of 20,000 seeds from 32,000,001. With `--extended-faults`, **two of them** do not.

## The cost of a run

`generate noop --scale 0.2 --seed 270110402 --unlimited-links`, then `run --policy three`, three times each on the idle machine. The prototype and the current code
alternated, and 0.1.0 ran on another such machine. The host starved the current code's second run.

| | The prototype | 0.1.0 | Current |
|---|---|---|---|
| Runs/s (target 10,000) | 4,018, 3,373, 4,557 | 3,056, 3,036, 3,206 | **3,326, 2,176, 3,189** |
| CPU time for each run, all roles, ms (target 2.5) | | 6.4, 6.5, 6.1 | **5.5, 7.6, 5.7** |

That time is spread over builders, replicas, mirrors and schedulers, and [no function has over 5%](release-slices.md#the-cpu-cost-of-a-run) of a replica's or a scheduler's.

## Installing

`benchmarks/compare_nix.sh` installs 1,500 outputs (1.79 GB, about 60,000 files) under `default` with 400 operators, on 16 cores of the idle machine.
It alternates with Nix 2.26.3 behind nginx, both through a final `syncfs`. Each figure is a median of three. The two releases ran on different machines.

| | 0.1.0 | Current |
|---|---|---|
| A cold install, s | 2.4, 2.0, 1.8 | 1.7, 2.5, 1.7 |
| Nix's time over that (target 2.5) | 1.68, 1.57, 1.82 | **2.07, 1.36, 1.83** |

## Log

`hearth-bench log --records 200000 --no-audit` with five replicas on a tmpfs, in three alternating runs on the idle machine. The host starved the first run of 0.1.0.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| Acknowledged records/s (target 100,000) | 29,900, 49,400, 53,400 | **63,600, 57,100, 58,700** |
| Acknowledgement p99 at 25,000/s, ms | 151, 77, 62 | 41, 88, 46 |
| A follower's CPU time for each record, µs | 74, 63, 59 | 48, 50, 50 |

## Dashboard

`benchmarks/dashboard_pages.py` with 240,000 packages, of which 215,000 were unfinished. The builders were then paused, and each page was
requested seven times. The machine's 32 cores had a load of 190, so the target of 300 ms is **not shown**; the CPU time is the dashboard's, with its background work.

| Page | CPU time of a view | Median time |
|---|---|---|
| Front page, list, search | 184 to 250 ms | **0.8 to 1.0 s** |
| List filtered by status | **403 ms** | **1.4 s** |
| A package; a comparison of two releases | 133 to 151 ms | **0.5 to 0.6 s** |
| Disputes | 166 ms | **0.39 s** |
| Failures, watched packages, feed | 71 to 110 ms | 0.1 to 0.3 s |
| Releases, operators | under 5 ms | 6 ms |

## Commands

`benchmarks/time_commands.py` on `deep` at scales 0.005 and 0.2, with a devnet of five operators on the same 32 cores, and its files on tmpfs. Other work
put the load at about 40 for the small run and **about 330** for the large one. The package has 102 or 1,162 actions in its build graph. Times are medians
of seven runs, or one run for a command that changes state.

| Command | 300 packages, ms | 12,000 packages, ms | Its CPU-ms |
|---|---|---|---|
| `publish` of everything; of one change | 189; 109 | 1,230; 464 | 672; 536 |
| `review` of one change; `build`, cached | 167; 131 | 955; 689 | 1,045; 625 |
| `install`, cold; again | 48; 21 | 450; 55 | 270; 33 |
| `challenge`; `audit`; `export oci` | 64; 48; 134 | 371; 215; 973 | 359; 76; 557 |
| `why`, `info`, `export`, `sync --locked`, `run` | 16 to 38 | 75 to 132 | 40 to 103 |
| `status`; of one package | 19; 19 | 163; **545** | 17 |
| `disputes`, for which a mirror reads the whole release | 46 | **1,860** | 25 |
| `list`, `logs`, `diff`, `rollback`, `pin`, `fleet` and the commands that write or submit a proposal | 7 to 51 | 8 to 75 | 6 to 35 |
| `audit --log`; `fsck log`; a first `replica backup` | 151; 179; 1,910 | 4,230; 4,800; 3,020 | 5,420; 5,980; 427 |

## Imported software

The commands of `benchmarks/time_imports.sh`, run once with three operators on 6 to 12 cores of that machine at a load of 80 to 300.

| Software | Result |
|---|---|
| ripgrep, fd, bat, just, hyperfine, hexyl, zoxide and sd | each imported in 1.3 to 4.4 s, accepted in 41 to 158 s, installed and run |
| eslint, and 33 wheels of a `uv.lock` with 33 packages | all accepted, in 238 s together |
| `verify` of that lock (target 1 s) | 0.39 to 0.51 s, and 0.17 s of CPU: 18 identical, 10 equivalent, psutil differs, 4 not covered |
| uv installs those 28 from `serve pypi` | 3.1 s |

The tutorial's commands succeed as an unprivileged user from the release archive, from the `.deb` and from `cargo install --locked --git`.
