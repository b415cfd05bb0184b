# Volunteers' caches

## Problem

In a rebuild of 40,000 actions each input byte is downloaded about 400 times, from three mirrors. A simulator experiment at f65d1ca gave a p99
of 1,410 s with real links and 411 s with unlimited ones. These options were simulated there, one run each, with a fifth of the servers faulty:

| Option | p99, s | Mirror egress, TB |
|---|---|---|
| Any delta base that the machine holds | 1,368 | 10.2 |
| One cache for each operator | 562 | 4.1 |
| The output's vouchers serve it | 660 | 4.8 |
| A tracker, a tenth of the gigabit machines | 423 | 1.0 |
| Prefetching hot outputs | 1,466 | 11.0 |
| Rendezvous caches, each filled by mirrors | 425 | 0.14 |
| Rendezvous caches, filled by the first (chosen) | 423 | 0.03 |

## Choices in the implementation

These were argued, and not measured against each other.

| Question | Options | Choice |
|---|---|---|
| Where a cache announces itself | In its polls; or to every scheduler | Every scheduler. A poll reaches only the operator's node, so the nodes would have to exchange lists, and trust each other's addresses. |
| How the list travels | In a poll's response; or on request | The response has a hash, and builders ask when it changes. Equal lists of two schedulers have one hash, so a failover sends nothing. |
| Caches as sources of the fetcher | One race over all sources; or a layer above it | A layer. The race ranks every source for each request, and hedges, which would make every cache fetch every blob. The cost is that a failed attempt's frames are downloaded again. |
| A silent cache | Skip it for 10 minutes; or until a background request succeeds | The request. With a 1 s timeout, one pause of the reader would otherwise send it to the mirrors for 10 minutes. |
| A cache that answers 202 or 404 | Demote it; or only if the next source is quick | The latter. Honest caches answer 202 while the mirrors are congested, and skipping them then adds load there. |
| Which requests count toward 429 | All; or responses that are being sent | Responses. Requests that wait for a slow mirror would make every cache busy. |
| A blob that no mirror has | Six attempts; or two | Two. Each cache asks those before it, so the requests to mirrors double with each attempt. |
| A large blob | Ranges; or one request | One request. A 429 on a late range would discard the earlier ones. |
| Which addresses are dialed | By the scheduler's scope; or the mirrors' | The mirrors'. A scheduler controls what its own name resolves to. |
| When a download frees its slot | After 10 s; or only with 64 MiB left too | With 64 MiB left. The experiment gave 443 s against 465 s with 3.8 times the bytes. Under congested mirrors every download is slow, and more runs would add requests. The benchmark's scaled outputs almost never reach that size, so this is unmeasured. |

## Real processes

`deep --scale 0.04 --seed 21 --cache-share 0.3`: 100 machines and 10 caches, of which one corrupts and one answers 202. One run each, on a machine
with a load average near 200, so the times say little. The mirrors' links are no limit at this size. No run had a violation.

| Caches | From mirrors, MB | From caches, MB | p99, s |
|---|---|---|---|
| None | 275 | 0 | 194 |
| Restored with the setup | 20.5 | 342 | 182 |
| All offline from the start of the peak | 289 | 0.2 | 203 |

The mirrors' bytes include their answers to uploads and periodic requests. The caches' include their fills from each other. All traffic grew by a third.
The shares of the fills and of lost deltas in that were not measured: a cache sends a delta only if it holds the base.

Batches gain little for a reader without its operator's cache. With 200 missing blobs and 83 caches, a model of the greedy choice gives
58 requests. A reader with its own cache needs one for each 96 blobs.

## Connections

The first full-scale run kept every connection for 20 s, as for mirrors. A host of 35 builders had 8,000 to 20,000 descriptors, and each cache several
thousand connections. The benchmark's proxy triples a builder's. Both sides now bound their idle connections, which costs a handshake for more requests.
That cost and the new counts were not measured at full scale.

## Small inputs from a mirror

To save connections, builders briefly fetched every input of up to 4 KiB from a mirror, in one batch. Three alternating runs on 32 idle cores, of
`deep --scale 0.15 --time-factor 0.02 --seed 270110305`, then gave:

| | c4c34014 | bb2f9226, with that rule | f0f4810d, without it |
|---|---|---|---|
| p99 of all actions | 111 to 131 s | 130 to 137 s | 143 to 154 s |
| 90% of the demand | 61 to 71 s | 84 to 93 s | 91 to 120 s |
| Mirror egress | 106 to 129 MB | 513 to 549 MB | 328 to 384 MB |
| CPU time for each run | 16.6 to 19.9 ms | 19.9 to 20.5 ms | 23.4 to 26.2 ms |

c4c34014 ran beside each of the others, so its column has both series. The size factor of 0.01 makes inputs of up to 400 kB that small. The rule was removed
as the likely cause of the slowdown, without a measurement. That guess was wrong: the cause was [the mirrors' admission](false-congestion.md). The rule
stays removed, because it moves bytes to the mirrors. It was not measured with the repaired admission.

## Who pays for a fill

Anyone could reach a cache. A request of a hundred bytes made it download a blob of up to 5 GiB, whether or not the response was read, and the
placement header made any cache the first of the order. Fills did not count toward the monthly limit, and a stranger's downloads did.

| Option | Verdict |
|---|---|
| One rate of fills for each cache | Bounds the mirrors' load, but a few small requests then stop every honest fill |
| A budget for each address | Addresses are cheap, and an operator's machines may share one |
| One key for each cache, in the list | Keeps strangers out, but not colluders |
| A credential signed by a scheduler | A cache could present its readers' credentials to other caches |
| A key for each cache and operator, and credit that is earned by receiving | Chosen. It adds 16 bytes to an entry of the list |

An operator can still use up an owner's monthly limit, or hold its 32 responses, by downloading. That cache is then lost, and the mirrors serve as
they do without it. A removed operator keeps its keys, and so its allowance.

`deep --scale 0.25 --seed 32 --cache-share 0.2` ran on two 8-core machines, once for each row and with no violation. The slower one was short of
CPU throughout. The versions differ in other changes too.

| Version | Machine | Refused fills | From mirrors, MB | p99 of all actions, s |
|---|---|---|---|---|
| c2c617e, without credit | faster | | 124 | 322 |
| Credit alone | slower | 59 | 1,342 | 357 |
| With the shared overdraft | slower | 0 | 1,167 | 326 |
| The same, logging each failure | faster | 0 | 171 | 322 |

Credit alone refused honest operators for minutes, so all now share an overdraft. The mirrors' bytes first looked like its fault, but at scale 0.04
the first and the third version gave 18.6 and 19.0 MB side by side. The log of failures showed that builders on a starved host time out on every cache,
and demote all 42. Probing them earlier was tried and [reverted](append-retries.md#early-probes-of-demoted-caches).
