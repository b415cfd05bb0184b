# What each request costs a mirror

## Problem

The full-scale rebuild collapsed on 20 machines. Mirrors sent 58 MB/s, of which 9 were blobs. They listed 9,000 blobs that only colluders'
records named, and each of 2,500 builders read that list again whenever a page timed out. So one operator's records added work for every machine.

## The list of missing blobs

| Option | Verdict |
|---|---|
| List no variants | The colluders' entries go, but after a real loss the fleet still reads the whole backlog, and a lost variant is never restored. |
| One list for each operator | A large operator's machines each read its whole backlog. |
| Send a filter of the builder's outputs | Each poll then costs in proportion to what the builder holds. |
| One list for each key, from the records that name the blob | Chosen. An entry has one reader for each operator that signed it. |

A blob that only a scheduler's request names is listed for nobody. Its record lists it once a `Schedule` or a binding requires it.

## Every request

| Request | Sender | It grew with | Now |
|---|---|---|---|
| `missing-blobs` | each builder, every 2 s | the fleet times the backlog, and colluders' records | its own entries, 1,000 to a page, one request at a time |
| `blob-states` for a variant or a failure log | mirrors | colluders' records, every 0.5 s, and they could fill the repair queue | 1,024 for each operator and 65,536 in all, slowing to every 30 s |
| `blob-states` for a required blob | mirrors | the backlog | as before, 20,000 ids a second at most. A 429 starts no rebuild |
| `has-blobs`, `sync-blobs` | the planner | each review queued every awaited blob again, without bound, 10,000 to a request with a 2 s timeout | each blob is queued once; 500 to a request and about 4,000 in flight. The mirror drops the rest of an abandoned request |
| `lost-outputs` | the planner, every second | 10,000 entries, each checked with every other mirror. A timeout cancelled every rebuild | only mirrors that did not list an entry are asked. Without any answer nothing changes |
| `PUT` of a small blob | builders | the builder's backlog, all at once | 32 for each mirror |
| A repeated upload | builders | the fleet times the backlog, while mirrors refuse | two a second for each builder, until one succeeds |
| A hedged upload | builders | a slow mirror tripled every upload | none to a mirror that was late itself |
| The announcement of a queued upload | builders, every 5 s | the builder's own queue | unchanged: a builder takes no run above 60 s of backlog, and an operator has 256 uploads |
| A batch | readers | one 429 made a fetcher ask for single blobs for good, up to 96 times the requests | a pause of 1 s. Only the refused batch may go as single requests |
| A hedged download | readers | a slow mirror tripled every request | none from one mirror to another that is demoted |
| `GET` of a missing blob | readers | it queued for a thread without bound | 202 at once under overload |
| A download | readers | memory grew with the connections | 429 above 4 GiB |
| `availability`, `disputes` | `status` | the release's size | unchanged: two at once, then 503 after 2 s. They are shed with other queries |
| A build's log | builders | nothing | unchanged: each mirror is tried once |

## Shedding

A limit on requests in flight would count slow uplinks, which cost the mirror nothing. The limit is on the steps that wait for a thread instead.

One mirror on two cores of a heavily loaded machine got `has-blobs` queries at three times its measured capacity for 15 s, with a 2 s timeout.
The machine's load changed between the two measurements of a row, so the figures are rough.

| Version | Capacity, queries/s | Answered/s | Timeouts | Peak memory |
|---|---|---|---|---|
| f65d1ca, 20,000 ids each | 10.4 | 1.1 | 451 of 468 | 129 MB |
| A limit of 400,000 ids in progress alone | 8.8 | 3.5 | 112 of 396 | 103 MB |
| Four at a time too; a debug build, 5,000 ids each, two runs | 5.6; 10.2 | 6.7; 5.8 | 0 of 251; 1 of 458 | 36 MB; 40 MB |

The first limit admitted twenty queries, which shared the processors and missed their timeout together. Uploads and downloads were not measured under overload.

## After a total loss

Three mirrors and five builders lost their disks, with 12,010 outputs in five releases. A debug build on the loaded machine stands for slow mirrors. One run each.

| Planner's queries | Restored after 200 s | Builders |
|---|---|---|
| Repeated without bound | 280 | idle |
| Each blob queued once | 6,440 | all 20 slots busy from 48 s |

A release build restored all but 73 in 40 s even before that change. The rest were of nondeterministic packages and their dependents, and kept `/health`
failing. A lost output now counts only while restoration makes progress. Outputs of the latest release have no priority over history unless a reader asks.

The fleet of 2,500 builders was not run again.

## The limits of a mirror

These are the limits of release 0.2.0 on uploads, queries and memory.

**Floods.** When `max_unbound_bytes` is full, the operator that uses the most loses its oldest upload, finished or not.
An upload stays while any operator that vouched for it still has space. Each file counts as at least 64 KiB. An operator
may run 256 uploads at once, and send 200 MB/s of archives with a burst of 12 GB. Restoring a bound output is exempt
from the space limit.

**Overload.** [Evidence](../docs/evidence.md) has its own queue. For blobs, a mirror answers 429 to new uploads while
256 steps wait for its disk, and to queries while 512 do. The limit is 1,024 for an upload in progress, and for a
source, a bound or speculative output, or a blob that a scheduler has requested. Queries and requests for absent blobs
have their own threads, which mostly pause during a flood, and get 429 after waiting 1.5 s. So they displace no upload.
It also answers 429 to a query of over 500 ids that cannot start within 0.5 s (four run at once, and 400,000 ids run or
wait), and to downloads beyond its limit of unsent responses. That is 4 GiB, a quarter of the memory, or 1 MiB for every
eight descriptors, whichever is least. A response counts as 1 MiB at most, and a batch or a delta as 2 MiB. Connections
take at most three quarters of the descriptors, and the last quarter of them close after one response. A scheduler's
requests and the lists of missing blobs are never refused.

**Memory.** The table and the quotas are on disk, and a restart resumes at the last applied log entry. In memory a
mirror keeps the registry, the unfinished derivations, the blob cache, the [evidence caches](../docs/evidence.md#limits)
and at most 1,048,576 blobs that it lacks. `hearth_mirror_cache_bytes` reports each cache every 30 s.

A mirror clears its cache of recently served blobs every 30 s.
