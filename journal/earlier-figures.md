# Figures that were not repeated with 0.2.0

This was the manual's page on performance until 0.2.0, and "current" means the commit that each section names.
[The present page](../docs/performance.md) has what was measured since.

[Benchmarks](../docs/benchmarks.md) defines the workloads and the figures, and `journal/` has the runs. All machines are AMD
EPYC virtual machines. *Idle* is a 32-core machine that ran nothing else, and *shared* is a heavily loaded one. Traffic
between separate machines passed through tunnels that use their own cores. Synthetic builds sleep. *The reference* is
commit 3140615: format version 2 under today's benchmark. A figure is one run unless a range is given. Figures that miss
their target are **bold**.

Every timing after the next table predates the correctness fixes that followed commit 4ae497b.

## The cost of the correctness fixes

Three alternating runs of each commit on 32 idle AMD EPYC cores, with all data on a tmpfs. None had a violation.

| | 4ae497b | 8d86f03 |
|---|---|---|
| [`noop`](#the-cost-of-a-run) at scale 0.2, runs/s | 3,631 to 3,747 | 2,747 to 3,017 |
| Its CPU time for each run | 4.7 to 5.0 ms | 6.8 to 7.1 ms |
| `hearth-bench log --no-audit`, records/s | 64,700 to 66,000 | 41,600 to 44,200 |
| Its acknowledgement, p50; p99 | 11 ms; 26 to 27 ms | 27 to 33 ms; 92 to 147 ms |
| A [cold install](#installing) of 1,500 outputs on 16 cores | 1.00 to 1.31 s | 1.00 to 1.19 s |

## Time to installable

A change invalidates 40,000 of 60,000 packages, on 2,500 builders of 400 operators, of which 40 collude. The time factor
is 0.05 and the size factor 0.01. *All* covers every invalidated action, with local builds where needed. *Scored* covers those that
need none: 75 to 77% of `deep`. On real links, a tenth of the gigabit machines serve a cache, which the reference cannot use.

```sh
hearth-bench generate deep --seed N [--unlimited-links] --output-directory workload
hearth-bench run workload --input-cache-gib 60      # or: simulate
```

### On real processes

Each row of the two tables is one run on 16 to 23 machines with 71 to 119 cores, whose checker found no violation. Times are in seconds.

| `deep` | Seed | All: p99 (target 450) | All: p100 (850) | Scored: p99 | 90% of the demand (220) | Builds for each action (11) | Mirror egress |
|---|---|---|---|---|---|---|---|
| Unlimited links | 52 | 449 | **998** | 437 | **229** | **11.2** | |
| Real links, beside a [crowd](#a-crowd-during-a-rebuild) | 54 | **527** | 814 | 506 | **247** | **11.05** | 4.2 GB |
| Real links, `--input-cache-gib 20` | 52 | **569** | **861** | 556 | **283** | **11.2** | **9.9 GB** |
| Real links; the planner, a mirror and a third of the caches lost within 75 s | 52 | **557** | **1,153** | 499 | **411** | **11.6** | 6.5 GB |

The reference does not finish on real links. In three runs of seed 61 it had 8,200 of 40,000 packages installable after 307 s, and
was adding about 10 a second. It was stopped there.

Without caches, the mirrors' links limit a rebuild. That is measured only [up to scale 0.3](full-scale-runs.md#without-caches-at-a-smaller-scale), where p99 was 1,423 s and the links needed 1,383 s.

| `uniform`, real links, seed 52 | All: p99 | Fleet's work against `deep` | Installable without; with local builds | Local minutes of an install: p50; p99 |
|---|---|---|---|---|
| The assumed causes | 494 s | 0.94 | 51%; 100% | 1.0; 30 |
| `--irreducible` | 754 s | 1.47 | 7%; 100% | 28; 169 |

One run of `--irreducible --embed-all --time-factor 0.02` **failed its checker**: differences propagated to 4,002 actions, and the
[budget](../docs/scheduler.md#the-budget-of-local-builds) is 4,000. The budget deferred 35,465 packages, the work was 2.2 times `deep`'s, and no forgery was
accepted. Small releases beside it took 1.4 times their idle time at p50, and **51 times** at p99. That run measured 4ae497b, which schedules nothing past
the default budget. The same workload with idle slots past the budget is not measured.

### Simulated

These are predictions: means over the seeds from 51, with no violation in any run. Each cell has the reference, then the current planner.
`benchmarks/derive_workload.py` makes the variants.

| Workload | Seeds | All: p99 | All: p100 | Scored: p99 | 90% of the demand |
|---|---|---|---|---|---|
| `deep`, unlimited links | 7 | 722, **477** | 2,001, **1,038** | 443, 458 | 292, 203 |
| The 40 largest operators forge | 2 | 758, 583 | 2,705, 1,195 | 462, **577** | 320, 235 |
| They abstain | 2 | 925, 855 | 2,391, 1,877 | 600, **852** | 396, 321 |
| 30 operators | 3 | 1,963, 1,875 | 3,212, 2,504 | 1,285, **1,873** | 810, 651 |
| 4,000 operators | 1 | 303, 268 | 2,438, 1,750 | 177, **235** | 85, 82 |
| Debian 12's graph, real links (target: a fifth less at p99) | 1 | 654, 454 | 1,061, 682 | 555, 452 | 307, 168 |
| At scale 0.25 with real links: late colluders | 3 | 495, 385 | 1,131, 820 | 313, 373 | 231, 172 |
| overlapping releases | 3 | 1,360, **1,114** | 2,064, 1,458 | 928, 1,112 | 743, 634 |
| a bootstrap chain | 3 | 664, **567** | 1,431, 935 | 494, 547 | 433, **386** |
| a dominant operator | 3 | 1,058, **939** | 1,341, 1,100 | 799, 938 | 449, 249 |

An accepted action of `deep` takes **11.4** builds, against 12.8. The fleet's capacity limits p99: it has about 410 s of work. The scored
actions wait longer than under the reference, because the others now take their turn. With real links, seed 51 takes 500 s at p99, and
489 s without them. A small change during a rebuild takes **4.0** times its idle time at p99 (target 2), in one real run of
`deep --scale 0.1 --time-factor 0.02 --unlimited-links` with `--compare-idle-jobs`.

### A replaced library

`hearth-bench generate deep --time-factor 0.02 --replace`, in seconds. No run had a violation. The real runs shared a 32-core machine with a load
average of 200 to 300, so they show the order of magnitude only. [Replacements](../docs/replacements.md) describes the feature.

| Workload | Runs | One build of library and check | `fix_p99_ms` | Real installs end | `clean_p99_ms` | Scored p99 |
|---|---|---|---|---|---|---|
| Simulated, scale 0.05, without `--replace` | 5 | | | | | 51 to 57 |
| Simulated, scale 0.05 | 5 | 0.3 | 0.5 to 1.1 | | 66 to 71 | 47 to 56 |
| The same with `--second-fix` | 1 | 2.9 | 6.7 | | 6.7 | 53 |
| Real processes, scale 0.02, 20 operators | 1 | 0.3 | 3.0 | 5.7 | 3.0 | 117 |
| The same with `--second-fix` | 1 | 0.3 | 3.0 | 8.1 | 146 | 138 |

### A crowd during a rebuild

Five 8-core machines ran `hearth-bench crowd --scenario faulty` for 300 s, at 56 installs a second in all, with ten closures of 1,500 blobs and 20%
bad sources. None of 17,012 installs failed or was wrong. Their p99 was 1.2 to 3.3 s by machine. Installs bypass the emulated links.

### The cost of a run

```sh
hearth-bench generate noop --scale 0.2 --unlimited-links --output-directory workload
hearth-bench run workload --policy three
```

| On the idle machine, three alternating runs | Reference | Current |
|---|---|---|
| Runs/s (target 5,000) | 826 to 930 | **3,327 to 3,542** |
| CPU time for each run, all roles (target 4 ms) | 20.4 to 22.4 ms | **5.4 to 6.1 ms** |
| `chain` with the same options and `--chain-length 250`; `1000` | | 4.9 to 5.2 s; 17.8 to 19.4 s |

A chain of 400 local builds takes 8 times the CPU time of 50 if they are build dependencies. As runtime dependencies they take **16 times**, because
each mounts all earlier ones (`cargo run --release -p hearth-executor --example measure_chain LENGTH build|runtime ROOT`, on 8 cores).

## Installing

`benchmarks/compare_nix.sh` installs 1,500 outputs (1.79 GB, 60,744 files) under `default` with 400 operators, on 16 cores of the
idle machine. It alternates with Nix 2.26.3 behind nginx, both through a final `syncfs`. Each figure is the range of three medians of three.

| | Reference | Current |
|---|---|---|
| A cold install | 2.7 to 3.1 s | 1.7 to 2.4 s |
| Nix's time over that (target 2.5) | 1.05 to 1.25 | **1.82 to 2.11** |
| A refusal when every source is bad (target 10 s; `hearth-bench install --scenario all-bad`, 8 cores) | 31.6 s | 8.3 s |

If the evidence is valid and every source then stalls in the middle of a blob, the refusal takes **10.8 s**.

## Deltas

| Figure | Whole | With deltas | Command |
|---|---|---|---|
| 32 Debian 12 security updates | 76.8 MB | 7.38 MB | `benchmarks/debian_updates.sh pairs PACKAGE...; hearth-bench upgrade pairs/*` |
| The first upgrade of a 1 GB file over loopback, three runs (idle, 8 cores) | 0.84 to 0.99 s | **0.88 to 1.10 s**, and 9.2 to 9.8 s for the reference. The link outruns the encoder, so the blob arrives whole | `hearth-bench upgrade` |

## Single faults

On 15 one-core machines, 888 small releases followed each other through 26 faults of 20 s each: a cut link, an isolated machine or a
power loss. None failed. A release takes 0.28 s without a fault. The slowest took 10.0 s, when a builder was cut from its dispatcher.
The faults were injected from outside the machines. [`hearth-bench single-faults`](../docs/benchmarks.md#single-faults) times similar ones.

`hearth-bench liveness` meets its bound [in virtual time](../docs/faults.md#liveness-in-virtual-time) in all of 100,000 seeds from 22,000,001,
of 5,000 from 225,001 with `--extended-faults`, and of 5,000 from 220,001 with `--extended-faults --machine-cuts --replica-count 5`, with the planner of fed18c6f.

## Log

`hearth-bench log --records 200000`, with five replicas on one disk of the idle machine, three alternating runs. Its processor has no
AVX-512 IFMA.

| Figure | Reference | Current |
|---|---|---|
| Acknowledged records/s (target 80,000) | 49,500 to 50,800 | **64,400 to 79,000** |
| Acknowledgement p99 at 25,000/s (target 50 ms) | 143 to 159 ms | 39 to **54 ms** |
| Time until a reader sees a record: p50; p99 | 43 to 45 ms; 177 ms | 41 to 47 ms; 90 to 105 ms |
| A follower's CPU time for each record | 45 to 47 µs | 41 to 48 µs |
| Heap | 287 to 344 MB | 250 to 256 MB |
| A restart | 0.33 to 0.38 s | 0.42 to 1.18 s |

## Debian

[Debian](../docs/benchmarks.md#debian) has the commands. The roots are those of 31 random sources of Debian 13, on an idle 4-core machine,
in three runs. The rollout is of a patch to popt with 14 dependents, on five 8-core builders and one server, in five runs.
Both were measured with dpkg unpacking every binary. The first three rows have [unpacked inputs](../docs/sandbox.md#unpacked-inputs), and are from 32 cores with a load of 100 to 400.

| Figure | Result |
|---|---|
| The own layers of 12 random sources, with all else cached, in two runs | 5.2 and 6.7 s of CPU, beside 153 s for their builds; 4 MB in all |
| `debian_sample.py` with the seed 20270110, from empty caches on 14 cores, after 232 runs of 79 sources | **1.83** times the CPU time of plain chroots (target 1.25) |
| That run, twice paused, and stopped after 200 of its 1,000 sources were published | 142 were accepted, one differs between runs, and the others were unfinished. apt installed 100 of 100. With its voided and unfinished builds, it took **2.15** times the CPU time |
| Of 55 of its shorter builds in a plain chroot, the ones that their `.buildinfo` reproduced (target 95%) | 53 |
| A median new root, with only the base cached at the start (target 5 s) | **13.5 to 15.7 s** |
| The same with its shared layer cached | **5.7 to 6.8 s**, mostly dpkg's serial work and the supervisor's stops |
| A cached root | 0.8 to 2.3 s |
| Roots of 500 random sources that install and pass `dpkg --audit` | 500 |
| Their disk space over the `Installed-Size` of their packages: median (target 1.2); p90 | 1.11; 1.71 |
| The rollout, whose native critical path is 52.1 s (target 1.3 times) | 63.0 to 66.1 s in four runs, and **75.3 s** in one |
| Its CPU time over that of three native passes (target 1.2) | 1.18 to **1.30** |
| `review`'s prediction; the bytes that `apt upgrade` fetched | 64 to 67 s; 985 kB |
| `hearth import debian --all` | 10 s; resolves 37,473 of 37,478 sources |

## Aging

`hearth-bench age` on an idle 8-core machine: 60,000 packages on 20 channels, with disputes and failures.

| | Release 100 | Release 10,000 |
|---|---|---|
| A one-package change, mean of 100 | 50 ms | 54 ms; 39 to 57 ms in between |
| Memory of a replica | 184 MB | 163 MB |
| of a scheduler | 161 MB | 154 MB |
| of a mirror | 404 MB | 370 MB |
| of a builder | 35 MB | 37 MB |

Every role serves again 0.3 to 1.1 s after a restart. An evicted output came back in 5.7 s.

## Overload

`hearth-bench overload` on an idle 8-core machine.

| Load | Result |
|---|---|
| `--load watchers` in seven pairs of phases of 30 s: 10,000 watchers slow the rebuild by (target 2%) | 1.8%; single phases vary by more |
| `--capacity-factor 3 --build-ms 200`, two runs: memory; recovery (target 10 s) | at most 480 MB; 4.8 s |
| The share of its capacity that a role then serves | bundles 92%, downloads 79 to 102%, confirmations and new entries **56 to 85%** |
| A small release while one operator floods a planner of one core with polls | **6 and 44 s** |

## Dashboard

With 60,004 packages, 40,000 or more of them unfinished, on the shared machine. A page waits up to 2 s for a mirror's first answer.

| Page | First view | Three later views |
|---|---|---|
| Front page, list, search or package | 0.2 to 2.6 s | 0.13 to 1.5 s |
| Disputes | 2.3 to 3.0 s | 0.5 to 3.0 s |
| Comparison of two releases | 1.2 to 5.2 s | 0.4 to 4.4 s |

## Collections with downloads

Each recipe has one tiny source on a loopback server, and most share a template of 2 kB with up to 29 dependencies.
Each run starts with an empty cache, after one package with two dependencies has changed. A devnet ran on the same 32 cores
(shared, load 90 to 160, tmpfs). Ranges are of three runs.

| Command | Downloads | 20 recipes | 37,000 recipes |
|---|---|---|---|
| `build DIRECTORY NAME --no-fetch` | 2 | 0.04 to 0.08 s | 0.66 to 0.74 s |
| `review DIRECTORY NAME` | 0 | 0.07 to 0.10 s | 4.1 to 4.7 s |
| `review DIRECTORY` | 0 | 0.08 to 0.11 s | 7.3 to 8.9 s |
| `publish DIRECTORY NAME` | 0 | 0.07 to 0.10 s | 4.3 to 4.9 s |
| `publish DIRECTORY` | 0 | 0.09 to 0.10 s | 8.1 to 8.2 s |
| The first `publish DIRECTORY`, one run | all | 0.13 s | 75 s |

With a name, or without every download in the cache, `review` and `publish` read the release's other recipes from the log.

## Last measured with format version 2

These figures are of commit f65d1ca or shortly before it.

| Figure | Result |
|---|---|
| `hearth --json install git`, with its programs as hard links that the mirror has scanned | 9.4 of 287 MB downloaded; **24 MB** on disk (target 20) |
| 15 small random Debian sources | all build sealed; 7 of the 14 compared equal the archive's |

### Slow uplinks

`benchmarks/slow_uplinks.sh` on 12 machines, three runs. Eight real builders at 20 to 50 Mbit/s, 40 ms from three mirrors,
produce 40 incompressible outputs of 30 MB and one of 1.5 GB.

| Figure | Result |
|---|---|
| Time to installable, against an upload bound of 240 s | 164 to 207 s, because vouchers share an upload |
| The same with one voucher paused for good and another killed for 10 s | 245 s |
| Builds, of which the policy needs 123 | 123 to 126 |
| Bytes that builders sent for 2.70 GB of outputs, two runs | 2.93 and 2.96 GB |
| The first install | succeeded each time, in 22 to 25 s |

### Mirror faults

`benchmarks/mirror_faults.py` on 11 machines. Releases of 201 packages follow each other and take 1.6 s each, while two
clients install. Each fault hits all three mirrors at once.

| Fault | Outputs lost | Healthy after | Slowest release |
|---|---|---|---|
| Power loss, 10 s down | no empty file | 2.0 s | 14 s |
| Empty disks at a restart | about 10,000 | 56 s | 12.8 s |
| Disks emptied while running, the builders' too; `/health` fails after 1.3 s | about 18,000 | 172 s | 34.6 s |

Installs failed only while no mirror ran (32 of 812), and all 26,733 outputs ended with three copies. Under the same load, a
log leader on a 20 IOPS disk was replaced after 4.0 s, and appends paused for at most 1.5 s. After a power loss with one replica
absent, appends resumed 1.0 s after `hearth replica declare-lost`.

### Sandbox

With profile version 2, on idle 4-core machines with Linux 7.3. Version 3 has not been measured in full.

| Figure | Result | Command |
|---|---|---|
| `sealed` against `isolated`, 30 upstream packages, three builds each | +7.2% in total; +19% for the worst | `examples/measure-overhead.sh` |
| The same for Go's standard library | +16% | `examples/measure-overhead.sh SUITES go-build` |
| CPython 3.11 test modules that pass outside and also sealed | 413 of 413 | `examples/suites/compare.sh SUITES python RESULTS` |
| The same for Go's standard library, with `-short` | 180 of 180 | `examples/suites/compare.sh SUITES go RESULTS` |
| `date` and `tar` after polling loops under `make -j6` | one output at 2.2, 6.2 and 23.7 s | `examples/compare-speeds.sh PROBES probe-polling` |

### Commands

| With 60,000 packages | Time | Machine |
|---|---|---|
| `review` with nothing to build, five runs | 0.65 to 0.78 s | 4 cores |
| `status` during the `deep` rebuild | 1.5 s | separate |

From a fresh clone with its crates downloaded, `cargo run -- demo` takes 56 to 79 s on the idle machine, or 95 to 105 s with
`--release`. Starting an installed program takes 22 ms, or 218 ms with a closure of 1,501 packages (shared, medians of 21).

## Last measured with format version 1

These figures are of commit 8aa4b1e.

### Other installs

`hearth-bench install` with the closure and the machine of [Installing](#installing). Times are medians of three runs.

| Scenario | Hearth | Nix |
|---|---|---|
| 50 ms per request | 1.93 s | 10.8 s; 4.64 s tuned |
| 15 sources, the first three bad (all honest: 1.64 s) | 2.32 s | |
| Nothing to do; one small package | 30 to 32 ms; 42 to 56 ms | |
| Evidence for a 5,000-action graph | 5.0 MB and 0.7 CPU-s; **27 MB** from a plain web server (target 8) | |
| Peak memory | 259 to 280 MB; 90 MB for one 1.5 GB file | about 230 MB |

The disk is the limit: flushing the files takes about 1.0 s.

| `hearth-bench serve`, per CPU-second (shared, load 40 to 140) | Mirror | nginx 1.22 |
|---|---|---|
| 4 KiB blobs, one per request | 44,000 to 57,000 | 35,000 to 38,000 |
| 4 KiB blobs in batches, as clients ask | 277,000 to 318,000 | |
| Mixed sizes | 1.98 to 2.54 GB; 1.39 to 1.61 GB without the memory cache | 1.68 to 1.90 GB |

### A crowd

`hearth-bench crowd` on separate machines. Each install is a new client that verifies 1,500 actions and 1,500 blobs at
size factor 0.01, and unpacks nothing. p99 is the range over client machines.

| Scenario | Installs | Failed or wrong | p99 |
|---|---|---|---|
| 56/s, honest sources | 3,316 | 0 | 0.38 to 0.72 s |
| 56/s for 10 minutes, 20% bad sources, a mirror killed halfway | 33,581 | 0 | 1.73 to 3.21 s |
| 56/s, clients share; peers serve 93.8% of the blob bytes | 6,684 | 0 | 0.61 to 1.48 s |
| 115/s for 29 minutes during a real `deep` rebuild, 20% bad sources, four 6-core mirrors | 200,930 | 0 | 1.5 to 3.9 s |

Three, six and twelve 2-core mirrors served 48, 82 and 157 installs/s without their bundle cache. Their CPU is the first
limit.

### Other commands

`benchmarks/time_commands.py` times every command and endpoint. These figures are for 60,000 packages, with a devnet of five
operators on the same 8 cores (shared, load 50 to 110, tmpfs), and vary by a factor of two. The package has 2,602 actions in its
build graph. Times are medians of seven runs, or one run for a command that changes state.

| Command | Time |
|---|---|
| `publish` of everything; of one change | 4.9 s; 0.65 s |
| `build`, cached | 0.72 s |
| `install`, cold; again | 734 ms; 52 ms |
| `challenge`, `audit`, and the listing of `search` without its proofs | 124 to 180 ms |
| `why`, `export` | 48 to 69 ms |
| `list`, `run`, `logs`, `diff`, `rollback` and the administrative commands | 8 to 63 ms |
| `audit --log`, `fsck log` | about 5 s |

With 400 operators the evidence is larger: a first `why` of a 4,000-action graph takes **260 ms**, or 920 ms from a mirror that
has just started. Across sites 80 ms apart, publishing one change takes 0.5 s, and a first publication of 60,000 recipes 5 to 7 s.
