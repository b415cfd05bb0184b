# What the correctness fixes cost

## Since a58d3112

Each comparison alternated a58d3112 with a later commit, on 32 idle cores of an AMD EPYC virtual machine. The seeds were new, and were chosen before any run. Every run is listed, in order, and none had
a violation. [The manual](../docs/performance.md) has the commands. Fixes that followed each commit are not measured. [An earlier comparison](cost-of-fixes-after-a58d3112.md) has a smaller main job.

| Figure | Commit | a58d3112, median | That commit, median | Change |
|---|---|---|---|---|
| The main job's p99 | a9c19e69 | 83.4 s | 86.4 s | +3.6% |
| A cold install | d1665035 | 2.09 s | 2.18 s | +4.2% |
| The log's records/s | d1665035 | 59,900 | 60,600 | +1.1% |
| Four sealed builds, summed | 824b602e | 61.2 s | 60.0 s | -1.9% |
| Those `hearth build` commands, side by side | 824b602e | 25.1 s | 29.5 s | **+18%** |

The first four changes are smaller than the spread of a58d3112's own runs. The last is [outside the sandbox](#the-search-for-secrets).

### The main job

`deep --scale 0.25 --time-factor 0.01 --seed 270110943`. Both commits generated the same files, and each restored its own setup. The input cache had its default size.

| | a58d3112 | a9c19e69 |
|---|---|---|
| p99 of all actions, s | 83.4, 89.4, 81.3 | 83.1, 86.4, 89.6 |
| p99 of the scored ones, s | 83.0, 88.4, 80.7 | 82.3, 86.1, 89.2 |
| p100, s | 100.6, 106.1, 101.2 | 105.3, 98.4, 112.7 |
| 90% of the demand, s | 63.2, 62.5, 59.5 | 64.2, 60.4, 63.4 |
| Runs for each accepted action, with those of disputes | 9.72, 9.77, 9.72 | 9.71, 9.73, 9.77 |
| CPU time for each run, ms | 11.3, 12.6, 11.2 | 10.9, 11.7, 12.4 |
| Sent by mirrors, MB | 102, 100, 101 | 91, 91, 95 |
| An install's p99, ms | 314, 357, 296 | 384, 308, 312 |
| Time that the CPUs waited for the host, s | 0.6, 6.3, 1.8 | 1.1, 3.1, 25.4 |

Each commit's slowest run is the one that waited longest for the host. The lower bound at p99 is 31.8 s.

### A cold install

`benchmarks/compare_nix.sh`, with a closure of the seed 270110941 and the stores on a disk. Each run has three installs.

| | a58d3112 | d1665035 |
|---|---|---|
| Run 1, ms | 2,411, 2,189, 1,663 | 2,496, 2,321, 1,698 |
| Run 2 | 1,936, 2,348, 1,816 | 2,228, 1,889, 1,763 |
| Run 3 | 2,173, 2,089, 1,800 | 2,178, 2,177, 1,772 |
| Run 4 | 1,979, 1,925, 1,909 | 2,191, 2,102, 1,778 |
| Run 5 | 2,090, 2,178, 1,795 | 2,441, 2,259, 1,764 |
| Median CPU time, s | 12.3, 11.0, 11.6, 11.3, 11.8 | 11.9, 10.7, 12.1, 11.4, 12.5 |
| Nix's median time over Hearth's | 1.83, 1.94, 1.77, 1.94, 1.84 | 1.62, 2.09, 1.83, 1.79, 1.65 |
| The same install again, ms | 47, 44, 43, 41, 49 | 47, 41, 47, 46, 46 |
| One more small package, ms | 62, 59, 58, 55, 67 | 68, 67, 57, 54, 64 |
| Peak memory, MB | 296, 292, 284, 285, 293 | 285, 292, 288, 291, 292 |

### The log's rate

`hearth-bench log --records 200000 --no-audit --seed 270110942`, on a tmpfs.

| | a58d3112 | d1665035 |
|---|---|---|
| Records/s | 61,500, 54,200, 62,800, 59,900, 58,900 | 63,700, 57,700, 59,600, 60,600, 61,300 |
| Acknowledgement at 25,000/s, p50, ms | 26.5, 29.0, 23.2, 26.8, 26.6 | 23.8, 26.8, 28.0, 24.3, 26.4 |
| The same, p99 | 43.6, 45.1, 42.8, 47.4, 48.0 | 44.5, 43.2, 48.3, 40.9, 43.5 |
| The median replica's CPU time for each record, µs | 49.3, 53.1, 48.0, 50.9, 51.5 | 47.0, 50.0, 48.1, 47.7, 47.2 |
| A restart, ms | 463, 458, 346, 1,987, 475 | 279, 1,740, 414, 343, 461 |

### The sandbox

a58d3112 runs profile 4, and the later commits profile 5. The packages are the project's examples, so they are not new inputs. Each gave one output in all runs of both commits.

The first attempt used `examples/measure-overhead.sh`, whose baseline is `isolated`. **That is no longer a baseline**: already in a58d3112 it stops at every system call, and takes 3 to 8 times as long as `sealed`.
So the +7.2% of [profile 2](sealing.md) does not compare with the figures here. Eight packages ran at once, each on four cores, with a timeout of 130 s. Times are seconds.

| Package | Profile | a58d3112 | d1665035 |
|---|---|---|---|
| expat | `isolated` | 39.3, 38.6, 35.8, 36.9, 37.5 | 34.8, 36.9, 36.9, 39.9, 37.5 |
| | `sealed` | 6.6, 7.0, 6.6, 6.5, 7.0 | 6.0, 6.0, 6.8, 6.7, 6.0 |
| fribidi | `isolated` | 22.1, 21.7, 20.6, 21.4, 20.9 | 19.3, 20.8, 20.0, 22.0, 20.6 |
| | `sealed` | 7.1, 6.9, 6.2, 5.9, 6.4 | 6.4, 6.0, 6.4, 7.8, 6.9 |
| libffi | `isolated` | 79.8, 80.7, 76.3, 78.0, 79.5 | 74.4, 74.9, 77.0, 82.5, 75.9 |
| | `sealed` | 9.4, 10.4, 9.7, 9.5, 10.1 | 9.5, 9.4, 9.2, 10.0, 10.8 |
| oniguruma | `isolated` | 78.8, 80.0, 75.9, 76.0, 77.3 | 73.1, 73.5, 75.6, 79.9, 73.2 |
| | `sealed` | 14.4, 16.2, 14.6, 14.7, 15.2 | 14.2, 14.8, 13.5, 15.4, 15.5 |
| pulldown-cmark | `isolated` | 26.4, 25.8, 24.9, 24.7, 24.5 | 22.9, 24.4, 23.9, 25.5, 24.4 |
| | `sealed` | 7.2, 7.7, 6.4, 7.4, 7.6 | 7.1, 6.9, 7.2, 8.2, 6.9 |
| hello | `isolated` | 124, 128, 122, 124, 128 | 117, 119, 121, timeout, 122 |
| go-build | `isolated` | 47.3, 50.5, 46.8, 47.9, 49.8 | timeout in [the search](#the-search-for-secrets) |
| xz | `isolated` | timeout | [refused](bugs/publisher/example_sources_are_refused.md) |

The sealed builds of the last three did not finish within the timeout. d1665035 ran two builds fewer, so its machine was less busy.

The second attempt ran `hearth build --rebuild` beside the recipe's commands in a plain `chroot` of the same toolchain, each on four cores and a tmpfs. The `chroot` links the toolchain's own
C library, and stores no output. Go's toolchain lacked its sparse test archives.

| Package | Build | a58d3112 | 824b602e |
|---|---|---|---|
| hello | `chroot` | 15.2, 15.5, 14.5, 14.2 | 13.9, 14.2, 14.5, 14.9 |
| | `sealed` | 18.3, 18.3, 17.4, 17.1 | 17.9, 17.9, 17.1, 17.9 |
| libffi | `chroot` | 7.4, 7.6, 6.9, 6.9 | 6.6, 6.9, 7.0, 7.0 |
| | `sealed` | 10.4, 9.8, 9.5, 9.9 | 9.6, 9.8, 9.4, 9.9 |
| oniguruma | `chroot` | 11.7, 12.3, 11.1, 11.1 | 11.2, 11.8, 11.5, 11.6 |
| | `sealed` | 14.9, 15.0, 13.8, 13.9 | 14.1, 13.7, 13.8, 14.5 |
| go-build | `chroot` | 15.3, 16.9, 14.9, 15.4 | 15.0, 14.8, 15.0, 15.4 |
| | `sealed` | 19.1, 21.1, 19.1, 18.9 | 18.8, 17.5, 18.6, 18.4 |
| All commands, until the last ended | | 25.2, 26.9, 24.8, 25.0 | 29.7, 28.6, 29.7, 29.4 |

By the sums of the medians, `sealed` costs 25% over the `chroot` with both commits.

### The search for secrets

The last row shows that the slowest command spends about 11 s outside its build, against 6 s. Each command searches its toolchain, a `path` source, and that search now decodes more formats.
That is the likely cause, and no profile has confirmed it.

Go's `gnu-sparse-big.tar`, of 5 kB with a sparse member of 60 GB, took 32 s of CPU time with a58d3112 and 185 s with d1665035, in one run each on a loaded machine. The search read the member's holes.
With 6a6beb01 it takes 0.04 s, in one run. The later passes for irregular dumps and whole lines make files of escapes and dumps 2 to 4 times as slow as on d1665035, and base85 12 to 33 times, in one run each on 30 MB.

## Before 0.1.0

### The log

`hearth-bench log --no-audit` ran on an idle 32-core AMD EPYC machine, with five replicas on a tmpfs, three times on each
commit in turn. No run had a violation.

| | 4ae497b | a556366 |
|---|---|---|
| Records/s | 70,300, 77,000, 77,200 | 46,800, 48,200, 49,800 |
| A follower's CPU time per record | 43 to 46 µs | 62 to 65 µs |
| Acknowledgement at 25,000 records/s, p50 | 9.2 to 10.1 ms | 23.4 to 26.8 ms |
| The same, p99 | 20 to 26 ms | 58 to 94 ms |
| Visibility, p99 | 79 to 88 ms | 105 to 127 ms |

The likely cause is that a majority attests every receipt (`attestations.md`). No run isolated that change. The fixes stay.

### `noop`, `log` and a cold install at 8d86f03

[The earlier figures](earlier-figures.md) have the ranges. By the medians, `noop` lost 23% of its rate and the log 36%. The install is unchanged on a tmpfs, where
flushing is free.

### Sandbox profile 3

`hearth build --no-fetch -j1` built the 37 packages of `examples/prepare.sh full`, sealed, on a tmpfs with `cpu_count = 2`. The builds of a round ran at the same time, at a load
average of about 100 on 32 cores. Every output had the same id in all five. Times are seconds.

| Round | Code | Elapsed | User | System |
|---|---|---|---|---|
| 1 | 4ae497b, profile 2 | 1,295 | 1,432 | 457 |
| 1 | profile 3 before [failed reads were detected](bugs/sandbox/failed_read_is_signed.md) | 1,302 | 1,419 | 471 |
| 1 | profile 3 | 1,338 | 1,427 | 492 |
| 2 | 4ae497b, profile 2 | 1,473 | 1,432 | 445 |
| 2 | profile 3 | 1,500 | 1,428 | 470 |

So profile 3 took 2 to 3% longer, and 1 to 2% more processor time. Single packages varied by tens of percent in both directions, so two rounds under this load give no figure for any
of them. A call at a site that cannot be patched costs about 35 µs. An earlier round was discarded, because another program moved its directories.
