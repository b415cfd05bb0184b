# Overload of the volunteers' caches

**Problem.** After [Slow sources](slow-sources.md) the miniatures with six honest caches passed, but `large --scale 0.1` with a tenth of the mirrors' links still filled them.
Each mirror sent 7.3 GB, with the setup, for under 1 GB of distinct blobs, and most requests there were builders'. That run had churn, faulty caches, eviction, and hosts short of CPU.

## Causes

They were found by reading, unless a figure is given.

| Cause | Change |
|---|---|
| A batch that got 429 was repeated as up to 96 single requests to the same cache | It is one answer of 429 for each blob, and they stay in batches |
| A cache started the fill before it took a slot, so a refused request still made a copy. Each 429 or 202 then sent the blob to a further cache, up to six | The slot comes first. After two answers of 429 or three deferrals, 1 request in 16 may fill |
| 429 came at once, so a full cache was asked again within a round trip | Requests queue for 250 ms, and each 429 halves a download's concurrency |
| A fill competed with the builders that waited for it | Fills have 8 more slots |
| After 24 s of 202 all builders went to the mirrors, whose queue was the cause | 124 s if three caches defer, and for fills |
| A cache that returned, or was missing from its own list, filled from the mirrors | It computes its own rank, and asks its successor first |
| Copies for a cache's own readers evicted the blobs for which it is first | Copies go first. This is 8ca03683 again, whose gain the builders' overflow had hidden |
| An offline cache stayed listed for 10 minutes, so 38 of 100 entries cost each machine 1 s and then probes | It is omitted after 15 s |
| A stall of 1 s demoted a cache for up to 512 s, however much it had delivered | Deliveries erase failures, and a builder gives one such cache 8 s before it asks a mirror |
| A builder that had just started had runs before it had the list | It waits up to 2 s |
| Connections closed after 3 s, or beyond 512, and each probe of a silent cache discarded all of a builder's | 20 s, 8,192, and only a timeout on a used connection discards them |

The limit of 512 was meant to spare a home router's table. But a router also keeps a closed connection for minutes, so more handshakes make that table larger.

## Measurements

Real processes on 32 shared cores, at a load average of 100 to 340, one run each. So the times are rough, and the changes were measured only together.

| `large --scale 0.04 --seed 7701 --cache-share 0.24`: 400 machines, 32 caches, mirrors of 8 Mbit/s | 5a778f0b | With the first four rows, the successor, the list and the connections |
|---|---|---|
| Packages installable after 240 s, of about 8,050 | 5,300 | 6,400 |
| Time until 7,980 were (the simulator's p99 is 397 s) | 622 s | under 440 s |
| Connections opened for each run, to any node. The benchmark's proxies count each twice | 12.8 | 3.3 |
| Attempts of blobs that ended in a stall | 24,700 in the first 270 s | 11,200 in all |

With the eviction order and the longer wait too (d0d15eed), `large --scale 0.1` finished, and each mirror had sent 0.4 GB after 400 s.

The downloads of a simulated `large --scale 0.1 --seed 270110201` were also replayed through a model of its 8 honest caches, with their churn and their space. It has no links and no timeouts.

| Replay, for 199 MB of distinct inputs | From the mirrors | Between caches | To builders |
|---|---|---|---|
| Before | 285 MB | 754 MB | 23.4 GB |
| The successor alone | 217 MB | 825 MB | 23.4 GB |
| The eviction order alone | 278 MB | 756 MB | 23.4 GB |
| Both | 205 MB | 830 MB | 23.4 GB |
| Both, without the preference for the operator's own cache (not taken: 3% more requests) | 203 MB | 442 MB | 23.4 GB |
| Both, and a cache fetches each delta base that a reader offers | 401 MB | 1,592 MB | 14.4 GB |
| Every possible delta, as the simulator assumes | | | 12.5 GB |

The replay's caches start without bases, so its rows are the extremes. `--share-setup-inputs` and eviction leave real caches near that start.

## At full size the caches' links are the limit

With e42d8f8a, `large` at scale 1 kept the mirrors at 4 of their 25 MB/s. From 300 s the honest caches' links were full: 1.1 GB/s, or 1.1 MB and 50 new connections for each run.

The simulator has no figure for that scale, because its setup did not end within 8 minutes. At scales 0.04 and 0.1 it needs 70 and 65 kB for each run. At 0.1 the caches send 114 kB if they
lack the bases, and under 1% of the bytes are blobs that the machine had downloaded earlier in the rebuild. So at that scale 46% is missing deltas, and the rest is inputs that a machine needs for the first time. At scale 1, a count for
random placement gives about 100 MB of changed inputs for each machine, which is 790 s of the honest caches' links, and under 1% of the real responses were deltas. Half of all responses were 429. Two changes follow:

- A cache that is sending 8 responses fetches a base after three responses have lacked it. Builders now state the base's size. An idle cache does not, because a base costs the mirrors' links.
- 202 and 429 have no body. Readers left it unread, which closed the connection.

They were measured together on 80 machines that held the previous versions of 48 changed libraries of 500 kB, with two empty caches of 200 Mbit/s. Both versions ran at once, twice, at a load average of 330.

| | Before | After |
|---|---|---|
| From the caches | 1,784 and 1,741 MB | 1,208 and 1,325 MB |
| From the mirrors | 44 and 72 MB | 102 and 92 MB |
| Connections | 15,800 and 18,200 | 11,100 and 14,100 |
| The rebuild | 106 and 108 s | 90 and 102 s |
| CPU time | 52 and 48 s | 49 and 53 s |

A miss of `only-if-cached` is a 429 with `Retry-After: 60`, like a refusal for lack of credit. Only the metric `refused_downloads` tells them apart.

## Wrong guesses

- **Eviction.** All caches were full, so it looked like the cause. In the replay it leaves the mirrors at a seventh of their links at most.
- **A low rate of runs with every slot occupied is no proof of a collapse.** The simulator, which has no timeouts, falls from 400 to 50 runs a second at the same point of that workload. Long builds come late.
- **The check of a refusing cache was enough for [its script](bugs/mirror/refusing_cache_delays_every_run.md).** One builder had no list during its first runs, and so waited after the others.

## Costs

- Three dishonest operators whose keys rank first for a blob can delay it by 124 s instead of 24 s, and are then checked and skipped.
- A machine that loses all its caches waits 8 s once. So does each stall of a cache that is the only usable one and delivers between its stalls.
- The first fill of a blob takes one more round trip, or 250 ms if the successor is of an earlier release.
- A request to a full cache is refused after 250 to 500 ms instead of at once.

## Not done

- **The first stall of a listed cache still costs each machine 1 s.** A shorter timeout cannot tell silence from a hold of 250 to 500 ms. A hedge needs two attempts with one destination.
- **A full cache below 160 Mbit/s looks slow.** Its 40 responses then get under 512 kB/s each, which is the minimum for a builder with one request. That is computed. In an earlier form of the miniature above, with caches of 100 Mbit/s, 766 downloads went to the mirrors.
- **A cold closure still makes about one request for each cache.** They now reuse connections. Whether the setup of `large` still needs `--share-setup-inputs` was not measured.
