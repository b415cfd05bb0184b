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

## The second long run: no failure, but memory grew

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

The memory of mirrors and replicas grew until the end, so this run missed the target of no drift.

Each mirror also logged 110,000 to 257,000 "cannot copy a blob" warnings, and listed outputs as lost for a while. The synthetic
rebuild appended its records before it uploaded the outputs, which a builder does in the other order. `--rebuild-host` has
since been removed.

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
`Cache::objects`: 7% of the samples in minute 1, and 11% in minutes 17 and 27. A mirror then preloaded every release into that map and
dropped it only after reading 256 MiB, so the likely cause is CPU cache misses in a growing map. Neither effect was shown to
explain the whole rise in the first run.

## Bounding a mirror's memory

We found these by reading the code. They were changed together and not measured apart.

| What grew | Change |
|---|---|
| Decoded recipes and trie nodes of every release, limited only by their encoded size | a weighted cache of 128 MiB; a request copies what it uses into a small map of its own |
| Eight search listings, each holding all recipes of a release | one for each channel, with only the searched text |
| One slot for each bucket of each open index run | only the buckets that were read, up to 64 MiB |
| The catalog's entry for each bound blob | a hash table on disk |
| The blob cache, which a rebuild's inputs slowly filled to 1 GiB | cleared every 30 s; the page cache refills it |
| The repair queue during catch-up, and the quotas on a large disk | item limits |

For the catalog we considered redb, and chose a table of levels in an unnamed file: it never rehashes, and a failed write
changes nothing, so a full disk only delays the follower. No test injects that failure.

Two old and two new mirrors in one network (`deep` at scale 0.15, 200 s of installs, a loaded 32-core machine) ended at 361 and
349 MiB against 304 and 360 MiB. That workload has too few releases to show the growth, and we did not repeat the synthetic
rebuild on the new code.

heaptrack, on a new mirror built with the system allocator in that workload, gave a peak heap of 235 MB. More than half was
hyper's buffers, 16 KiB for each of 7,900 connections. The resident size was twice the heap, so the rest is the allocator's and
the profiler's. With mimalloc it follows the peak thread count: 630 MiB with 154 threads, and 330 to 400 MiB with 48 to 77 in
the earlier run. glibc's malloc was no cure: it went from 360 to 510 MiB in a minute in which mimalloc stayed level.
`MIMALLOC_PURGE_DELAY=10` gave 480 instead of 630 MiB in one run, and was not pursued.

A profile of the mirrors in `noop` is flat: 16% is wake-ups and context switches, about 7% signatures, 6% the allocator and 5%
opening files. We found no cheap gain.

## Newest request first: rejected

A client hedges after 250 ms, so with FIFO queues longer than that, every mirror assembles every bundle. Commit `fdb0420`
admitted the newest request first. Four mirrors shared one core of a loaded machine, received 14 installs a second for 50 s, and
were paused for 8 s. The builds also differed in the changes above. In the third pair other work left that core overloaded
throughout.

| Queue | p50, s | p99, s | Mirror CPU per install, ms | Failed, of about 700 |
|---|---|---|---|---|
| FIFO | 3.9, 2.1, 35 | 25, 17, 62 | 52, 50, 71 | 0, 0, 2 |
| LIFO | 0.8, 0.5, 25 | 16, 18, 50 | 41, 39, 61 | 46, 14, 63 |

LIFO saves up to a fifth of the CPU, but installs fail, most likely because the oldest requests starve until their clients time
out. We went back to FIFO, so hedging still adds work to an overload.

## The third long run: a real rebuild, and level memory

Commit `41a3810` ran `deep` at scale 1 and time factor 0.22, with the crowd's packages added by `--extend-workload`. It still had
the LIFO queue, and the mirrors' machines were about 45% idle. One 8-core machine held the driver, five replicas and three
schedulers, four machines held the 2,500 builders, and there were four 6-core mirrors. Nine 8-core client machines made 115
installs a second for 1,750 s, each with one bad source listed before the four mirrors.

    hearth-bench crowd DIR --extend-workload deep --size-factor 0.0033
    hearth-bench run deep --setup-time-factor 0.04 ...
    hearth-bench crowd DIR --scenario faulty --mirror URLS --installs-per-second 12.8 --duration-seconds 1750

Of 200,930 installs none failed and none was wrong, and no node logged a warning. By client machine, p50 was 0.53 to 0.65 s and
p99 was 1.5 to 3.9 s. The slowest install took 10.5 s. Meanwhile the builders started 390,000 runs, 30,700 packages became
installable, and the log grew from 0.95 to 1.78 million entries.

Latency is taken for each machine and minute. The other columns are the range over the nodes of each node's median, sampled
every 10 s. The last interval is 250 s long, and the rebuild was in its tail.

| Minutes | Median p99 | Worst p99 | Cores per mirror | Mirror, MiB | Its descriptors | Replica, MiB | Scheduler, MiB |
|---|---|---|---|---|---|---|---|
| 0 to 5 | 1.56 s | 4.7 s | 1.35 to 1.66 | 671 to 698 | 1,792 to 2,064 | 191 to 247 | 208 to 281 |
| 5 to 10 | 1.54 s | 7.4 s | 1.43 to 1.67 | 655 to 700 | 1,488 to 1,869 | 192 to 235 | 212 to 286 |
| 10 to 15 | 1.52 s | 3.6 s | 1.37 to 1.70 | 644 to 700 | 1,477 to 1,814 | 191 to 230 | 216 to 286 |
| 15 to 20 | 1.39 s | 7.4 s | 1.34 to 1.64 | 647 to 713 | 1,465 to 1,839 | 192 to 229 | 222 to 296 |
| 20 to 25 | 1.44 s | 8.2 s | 1.37 to 1.72 | 675 to 732 | 1,646 to 1,926 | 187 to 232 | 228 to 298 |
| 25 to 29 | 1.49 s | 3.1 s | 1.34 to 1.74 | 636 to 682 | 940 to 1,155 | 186 to 225 | 230 to 300 |

No mirror's sample exceeded 816 MiB, setup included. Its object cache stayed at 94 MiB and its index buckets at 4 MiB, and the
blob and bundle caches followed the load, at up to 90 and 220 MiB. The mirrors' CPU time per install did not rise. This log grew
a quarter as much as the earlier ones and had one large release instead of 60, so the run is an easier test of both drifts.

What it missed:

- Schedulers grew by about 20 MiB, because they keep a model of the whole log. Builder hosts, of 147 builders each, grew by up to
  60 MiB until the tail, and the client processes by 100 to 160 MiB.
- Single client machines had minutes with a p99 of 5 to 8 s. They were 60 to 75% busy on average; we did not find the cause.
- We stopped the rebuild with the crowd, at 55,853 installable packages against 56,064 in the base revision, so the run's own
  checker gave no verdict.

## Mistakes in the benchmark

- A first attempt used eight client machines, and the slowest ran out of CPU. We stopped it after four minutes.
- In the third run, a first attempt had all builders on one 6-core machine. The 100 profile roots, with 1,499 inputs each, became
  ready together, and that machine collapsed under 50,000 connections before the crowd started. We used four machines, and gave
  88 libraries build times of 5 to 90 s in the workload file so that the roots became ready one after another.
- All bad sources were proxies for one mirror, which therefore assembled a bundle for almost every install in the crowd.

## Sizing the mirrors

At full size, 56 installs a second of 0.625 GB are 35 GB/s, or 280 Gbit/s. That is about 15 cores of mirror CPU, so
links are the limit: 28 mirrors at 10 Gbit/s. If peers and office caches serve 90%, three such mirrors carry the rest,
and six leave room for failures.
