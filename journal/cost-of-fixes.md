# What the correctness fixes cost the log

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

docs/performance.md has the ranges. By the medians, `noop` lost 23% of its rate and the log 36%. The install is unchanged on a tmpfs, where
flushing is free.
