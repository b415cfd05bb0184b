# The reference benchmark

**Problem.** The benchmark of 8aa4b1e revealed every duration, fetched only direct inputs over unlimited links, and left
the colluders' capacity out of its bound. It could not judge a change to transfers, and it rewarded a planner for
knowing what no real one knows.

The reference commit is **cda7f3b**: 8aa4b1e with those four omissions corrected. Compare speed against it. Its only
product changes are that the scheduler lists whole closures for synthetic jobs too, and that the benchmark can open the
input cache.

## Figures at cda7f3b

```sh
hearth-bench generate deep --seed N [--unlimited-links] --output-directory workload
hearth-bench simulate workload [--set tail_share=0]
```

Times are simulated seconds at scale 1. Seeds 11, 12 and 13 score 76%, 75% and 75% of the invalidated actions, and
their p99 bounds are 250, 256 and 262 s. No run had a violation.

| Links | `tail_share` | Seed | p50 | p99 | p100 | Demand p90 | p99 / bound | Mirror egress, GB |
|---|---|---|---|---|---|---|---|---|
| yes | default | 11 | 764 | 2,002 | 3,479 | 1,644 | 7.99 | 261 |
| yes | default | 12 | 645 | 1,771 | 2,797 | 1,503 | 6.92 | 209 |
| yes | default | 13 | 684 | 1,994 | 3,013 | 1,634 | 7.62 | 224 |
| yes | 0 | 11 | 766 | 1,980 | 3,420 | 1,676 | 7.91 | 256 |
| yes | 0 | 12 | 651 | 1,693 | 2,673 | 1,453 | 6.62 | 200 |
| yes | 0 | 13 | 708 | 1,932 | 2,872 | 1,620 | 7.39 | 215 |
| no | default | 11 | 203 | 384 | 648 | 330 | 1.53 | 199 |
| no | default | 12 | 228 | 409 | 917 | 357 | 1.60 | 162 |
| no | default | 13 | 260 | 456 | 730 | 385 | 1.74 | 170 |
| no | 0 | 11 | 230 | 404 | 788 | 364 | 1.61 | 199 |
| no | 0 | 12 | 258 | 440 | 1,083 | 412 | 1.72 | 162 |
| no | 0 | 13 | 272 | 542 | 630 | 431 | 2.07 | 164 |

A closure has 443 packages on average. Three mirrors send 75 MB/s in total, so 200 GB take 2,700 s: with links, the
mirrors' egress limits the rebuild, and the bound does not model it.

## The simulator against real processes

One run each, on a loaded machine.

| Workload | p99, `run` / `simulate` | Mirror egress, `run` / `simulate` |
|---|---|---|
| `--scale 0.03 --time-factor 0.01 --size-factor 0.002` | 42.8 / 37.3 s | 46 / 41 MB |
| the same with `--unlimited-links` | 43.3 / 35.2 s | 46 / 42 MB |
| `--scale 0.07 --time-factor 0.003 --size-factor 0.003`, `mirror_mbit_s` set to 20 | 42.1 / 49.8 s | 344 / 437 MB |

In the last row the real run ended after 49.5 s, and its egress needs 45.9 s at the mirrors' rate.

## Choices

The rejected options were estimated, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Limiting links | TCP proxies in the host processes. They need no privilege, survive a rewrite of the transfer code, and carry control traffic too | a limiter in the fetcher, which misses polls and retries; `tc`, which needs root and 2,500 namespaces |
| A mirror's link, which all hosts share | hosts reserve chunks from the driver | a proxy before each mirror, with two more descriptors for each of the fleet's connections; shared memory, which excludes remote hosts |
| The input caches | real ones that share one tree for each blob | a directory for each machine: the fleet downloads about 200 GB |
| Packages without history | a new name after `base`. It also changes their direct dependents' recipes | a scheduler option that forgets, which each new planner would have to keep; a constant duration in setup, which is a wrong history |
| Noise between revisions | applied to setup, so that `cpu_ms` stays the mean of the timed runs and the bound needs no samples | a factor on both revisions, which makes their ratio vary by 0.42 instead of 0.3 |

**Cost.** A simulation at scale 1 takes 15 to 30 minutes on a loaded machine. A third of that is lookups in the
machines' caches, and most of the rest is building and copying closures.
