# What the correctness fixes cost

## The log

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

## `noop`, `log` and a cold install at 8d86f03

[The earlier figures](earlier-figures.md) have the ranges. By the medians, `noop` lost 23% of its rate and the log 36%. The install is unchanged on a tmpfs, where
flushing is free.

## Sandbox profile 3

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
