# Serving a crowd

## Setup

`hearth-bench crowd` on separate AMD EPYC virtual machines, whose traffic passes through tunnels that use their own cores. Each
install is a new client that verifies the evidence of 1,500 actions for 400 operators under `default`, and then 1,500 blobs at
size factor 0.01 (6.7 MB stored). Nothing is unpacked. Each figure is from one run. Quantiles are per client machine.

## Results

56 installs a second, from six 8-core client machines and eight 2-core mirrors:

| Scenario | Installs | Failed or wrong | p99 |
|---|---|---|---|
| Honest sources, 60 s | 3,316 | 0 | 0.38 to 0.72 s |
| 20% bad sources listed first, 600 s, a mirror killed halfway | 33,581 | 0 | 1.73 to 1.86 s; 3.21 s on the slowest machine |
| Sharing, 120 s, 120 peers | 6,684 | 0 | 0.61 to 1.48 s |

Peers served 93.8% of the blob bytes, counted from a start with no peers. With 8 hints instead of 16 they served 87%, in a 90 s
run with 128 peers. Evidence always comes from mirrors, and is not in these shares.

The highest throughput with 2-core mirrors that each hold every blob, before mirrors cached bundles:

| Mirrors | 3 | 6 | 12 |
|---|---|---|---|
| Installs a second | 48 | 82 | 157 |

The first limit is the mirrors' CPU, which was under 6% idle in each case.

## The first long run, which missed its target

The target was 200,000 installs with 20% bad sources during rebuilds, without drift. We ran 112 a second for 30 minutes, twice
the design rate, from fourteen client machines against four 6-core mirrors. The mirrors also followed a log that accepted 6,100
actions every 30 s and grew from 1.1 to 4.7 million entries. They did not cache bundles yet.

| Minutes | p99 | One mirror's cores | Its descriptors | Its memory |
|---|---|---|---|---|
| 0 to 10 | 1.3 to 2.5 s | 2.2, rising to about 3 | about 400 | 0.6 to 1.0 GB |
| 12 to 30 | 5 to 11.7 s | 4.1, and the tunnel the rest | 800 to 1,800 | 1.1 to 1.3 GB |

Of 202,743 installs none was wrong, and 47 failed. In every failure that we read, all four mirrors had answered 503 after 10 s in
the queue for bundle assembly, and the client did not ask again. It now asks once more.

The CPU time for each install rose before the queue formed, and we did not find out why. Overload then sustains itself: a client
that hears nothing for 250 ms asks more mirrors, and each of them assembles the same bundle.

## The second long run: no failure, but memory grows

Commit `cd5bd7c` has the bundle cache and the retry. The rate, duration, client machine count and rebuilds were the same. Two things
differed: there were eight 6-core mirrors instead of four, so each client listed two bad sources instead of one, and the log grew
from 0.1 to 3.7 million entries. With twice the mirrors, this run does not show what the cache or the retry gains by itself.

    hearth-bench crowd DIR --rebuild-host HOST --duration-seconds 2200
    hearth-bench crowd DIR --scenario faulty --mirror URLS --installs-per-second 8 --duration-seconds 1800

Of 201,046 installs none failed and none was wrong. By client machine, p50 was 0.74 to 1.05 s, and p99 was 1.52 to 1.84 s, but
2.46 s on the slowest. The slowest install took 5.5 s. In the table, p99 is taken for each machine and minute, and memory is the
peak resident size, sampled every 20 s. The origin machine runs the log's replicas and the mirror that receives the uploads.

| Minutes | Median p99 | Worst p99 | Cores per mirror | Mirror, MiB | Origin's mirror, MiB | Largest replica, MiB |
|---|---|---|---|---|---|---|
| 0 to 5 | 1.75 s | 3.4 s | 0.81 to 1.11 | 707 to 882 | 741 | 273 |
| 5 to 10 | 1.73 s | 2.0 s | 0.85 to 1.13 | 826 to 975 | 1,249 | 373 |
| 10 to 15 | 1.71 s | 2.7 s | 0.87 to 1.10 | 987 to 1,128 | 1,758 | 458 |
| 15 to 20 | 1.68 s | 3.2 s | 0.91 to 1.22 | 1,109 to 1,313 | 2,049 | 498 |
| 20 to 25 | 1.69 s | 4.9 s | 0.91 to 1.26 | 1,226 to 1,442 | 2,230 | 577 |
| 25 to 30 | 1.70 s | 3.6 s | 0.84 to 1.24 | 1,361 to 1,610 | 2,485 | 608 |

Latency and descriptors did not drift. The median descriptor count was 159 to 244 on a mirror, about 570 on the origin's mirror
and 51 on a replica. A client process had 72 to 130, and peaks of 1.3 to 2.2 GB with no trend.

The memory of mirrors and replicas grew until the end, so the target of no drift is still missed for memory. We took no heap
profile. A mirror's catalog has an entry for every bound blob, and its caches may not have reached their limits yet.

Each mirror also logged 110,000 to 257,000 "cannot copy a blob" warnings, and listed outputs as lost for a while. The benchmark
appends a rebuild's records before it uploads the outputs, which a builder does in the other order.

### Why a bundle costs more in a longer log

We assembled one bundle of 1,500 actions while a synthetic log grew. Each figure is the median CPU time of nine assemblies, on a
shared 32-core machine at a load of about 100. The bundle stayed at 1.57 MB.

| Entries, millions | 0.07 | 1.3 | 2.5 | 3.1 | 3.7 | 4.7 |
|---|---|---|---|---|---|---|
| Empty cache, ms | 46 | 64 | 80 | 87 | 67 | 88 |
| Cache filled by the same request, ms | 18 | 21 | 24 | 29 | 21 | 25 |

The cost is not proportional to the log's size. Its rises and falls would fit the number of index runs, each of which every
lookup probes, but we did not count the runs.

In 30 s profiles of one mirror under the crowd, the largest growth in any one function was in `get_object`, the lookup in
`Cache::objects`: 7% of the samples in minute 1, and 11% in minutes 17 and 27. A mirror preloads every release into that map and
drops it only after reading 256 MiB, so the likely cause is CPU cache misses in a growing map. The untried fix is to keep only
the objects of recently requested releases, which should also reduce memory. Neither effect was shown to explain the whole rise
in the first run.

## Mistakes in the benchmark

- A first attempt used eight client machines, and the slowest ran out of CPU. We stopped it after four minutes.
- All bad sources were proxies for one mirror, which therefore assembled a bundle for almost every install in the crowd.
