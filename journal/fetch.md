# The fetch engine and the blob server

Unless stated, figures are from a 32-core AMD EPYC machine on loopback, at a load of 40 to 140 from other work. Wall times
there vary by a factor of two, so CPU seconds and alternating runs carry the comparisons.

## Problem

A closure is 1,500 blobs: the median is 100 kB and the largest 213 MB. Any source may lie, stall, trickle or lack a blob. The
same code runs 2,500 times in one benchmark process, and on laptops whose own link is the slow part.

## One race for each frame

Fixed timeouts either wait too long for a stalled source or give up on a slow link. Instead each frame starts with one request
and gains another when progress is poor compared with what the fetcher has measured. The winner continues, so hedging, retrying
and resuming are one mechanism, and a failure costs at most one frame.

- With ten stalled sources listed before a good one, 6,101 small blobs take 0.5 s. 85 blobs take 2.5 s, because their one batch
  tries the sources in turn. With only stalled sources, the refusal comes after 8 to 15 s.
- A batch is not raced. It keeps its complete entries and moves on, but only to a source that is healthy. Otherwise an
  overloaded mirror would turn each batch into 96 requests.
- The first version started 16 requests and hedged any that was slow. We expected that to survive 1 Mbit/s. Under `tc tbf` it
  refused three honest mirrors after 8.5 s: the hedges starved each other below the minimum rate. At 8 Mbit/s it sent 12.6 MB for
  8.4 MB of blobs. Now concurrency starts at 4, and hedges stop while bytes flow but too few for another request. The same 8.4 MB
  take 72.7 s at 1 Mbit/s and 9.3 s at 8, with 9.1 and 9.3 MB on the wire, and the fast and 50 ms cases did not change.
- A weakness: nginx's `limit_rate` sends in bursts a second apart, which look like stalls. The fetch succeeds, but hedged about 50
  times for one 66 MB file.

## What each change gains by itself

| Change | Workload | Without | With |
|---|---|---|---|
| Batches (`hearth-bench fetch --without-batches`) | 6,101 blobs, 68 MB | 383 to 447 ms, 0.9 CPU-s | 138 to 264 ms, 0.45 CPU-s |
| | the same, 50 ms for each request | 2,784 to 2,958 ms | 254 to 310 ms |
| Parallel ranges | the 213 MB blob from nginx, verified and discarded | 379 to 454 ms | 134 to 143 ms |
| Bounded threads and pooled frame buffers | the closure, unpacked, 16 cores | 2,450 to 2,610 MB resident | 583 to 607 MB |
| No transparent huge pages in the allocator | the same, before and after the previous row | 2,500 MB; 600 MB | 780 to 873 MB; 303 MB |
| Buffer budgets of 64 + 48 MiB instead of 96 + 64 | the same | 303 MB | 233 to 258 MB |

Our wrong guess was that a byte budget bounds memory. It allowed 160 MB and the process took 2.5 GB. Each transfer had its own
blocking thread, each thread had allocator pages for every size of compressed frame, and huge pages made all of them resident.

Unpacking the closure takes 5.4 to 6 CPU-seconds on the loaded machine, and verifying alone 3.4. The floor for the latter is
about 2.1: 1.79 GB at 1 GB/s for zstd and 7 GB/s for BLAKE3.

## Serving

A mirror cannot use `sendfile`, since it checks each frame before it sends it. It keeps checked frames in memory instead.
`hearth-bench serve`, for each second of server CPU, three alternating rounds:

| | nginx 1.22 | Mirror | Mirror without its memory cache |
|---|---|---|---|
| 4 KiB blobs, one in each request | 35,000 to 38,000 | 44,000 to 57,000 | |
| 4 KiB blobs, in batches | | 277,000 to 318,000 | 61,000 to 64,000 |
| Mixed sizes, GB | 1.68 to 1.90 | 1.98 to 2.54 | 1.39 to 1.61 |

So twice nginx's small blobs takes batches, and 90% of its bytes takes a working set that fits the cache. At first every read went
to a blocking thread, and the last cell was 0.2 to 0.9 GB on tmpfs. Reads now try the page cache first with `RWF_NOWAIT`; the two
runs were on different file systems, so the gain is approximate.

## The exact rules

[Blobs](../docs/blobs.md#fetching) outlines the fetcher. These are its thresholds in release 0.2.0.

Sources are asked in this order. Within a row, the one with the least load and the best measured speed comes first.

| Order | Sources |
|---|---|
| 1 | peers, and sources that the user configured |
| 2 | the mirrors on which the blob is placed |
| 3 | other mirrors |
| 4 | sources that failed, stalled or were overtaken, also for evidence, in the last 3 s, doubling to 48 s |
| 5 | log replicas, for sources and provisional outputs |
| 6 | sources that sent corrupt data in the last 10 minutes |

| Mechanism | Rule |
|---|---|
| Batches | Blobs of up to 512 KiB share requests: up to 96 blobs and 2 MiB each. |
| Ranges | A blob over 16 MiB is read as 8 MiB ranges, four at a time, from several sources. |
| Hedging | Another source is asked too when a request runs 8 times slower than is typical, for 4 typical latencies (250 ms to 1 s). A stall is timed from the last byte. While one mirror is being asked, another that has recently been slow or failed is not. |
| Overload | A source that answers 429 gets no request for 1 s, or for its `Retry-After` up to 60 s, and is then tried for as long as one that answers 202. |
| Resuming | After a failure the next request starts at the first missing byte, or at the frame's start if its source has compressed the frame differently. If a frame from several requests is corrupt, no source is blamed and it is fetched whole. An install also continues after a failed or killed one: it hashes and copies the partial tree, if a source supports ranges and the disk has space for the copy. A node restarts its unfinished blobs. |
| Stalls | A request ends after 6 s of silence. Below 2 KiB/s, silences add up. Time in which the process did not run counts for at most a quarter of that. Builders wait longer for [congested mirrors](../docs/blobs.md#full-links). |
| Scanning proxies | If no byte of a response arrives for 2 s, the first byte of the blob is requested. If that arrives, the response may take 15 s to begin, and the refusal waits for it. A node does this only after a timeout. |
| Load balancers | An install with `--no-mirrors` asks a server that lacks a blob up to 20 more times, on new connections. |
| Retries | Unreachable sources are tried again for 8 s after the last progress. The error then names each source and its failure. |
| Refusal | An install ends after 8 s without a verified frame, if every source has been asked and less than 2 KiB/s arrives for each of up to five requests. After half of that time, mirrors that were slow are asked too. The [network timeout](../docs/http.md#retries) replaces these 8 s, and those of the retries. |
| Concurrency | 4 requests, and one more for each 128 KiB/s, up to 128. A link that is full by this measure gets no hedges. |
| Memory | 64 MiB of requests in flight, 48 MiB of read-ahead and 32 MiB of [repeated frames](../docs/deltas.md#identical-files), whatever the sizes. Frames decompress into fixed buffers. |

A source that sends well-formed invalid data faster than 2 KiB/s looks like a slow link until its frame ends. If no
other source is good, that delays the refusal by up to 256 s.
