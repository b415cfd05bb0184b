# Round trips between sites

## Problem

With five replicas 80 ms apart, a first publication of 60,000 recipes took 28 s, and time to installable was 2.47 times its bound
where round trips dominate ([three-sites.md](three-sites.md)). The first guess was one cause, replication without pipelining. There
were four.

## Reproduction

The kernel had no `netem`, so `hearth-bench log` got a delaying proxy. It puts every replica, and the publisher, one round trip (R)
from every other. It models the TCP handshake and no bandwidth limit. The appending client is beside the leader.

    hearth-bench log --round-trip-ms 80 --records 2000 --rate 1000 --batch-length 1 \
        --latency-seconds 12 --levels 12 --levels-under-load --packages 60000

## Causes

1. **Screening, not replication, made publishing slow.** The leader screened each `Objects` batch against its applied state. A
   batch links to the previous one, so it looked invalid until that one had committed. Now a link into an earlier batch of the same
   request passes, and the batch is refused if the earlier one is. Ordering the objects by height in the publisher would have needed
   no change to the log, but still one commit per level; it was not built.
2. **One append request in flight per follower.** A command waited for the previous request, and so did the commit notification
   that lets a follower release its VRF share. `pipeline.rs` keeps up to 64 requests and about 4 MiB in flight. Each has its own
   HTTP/1.1 connection, and the follower holds one that overtook its predecessor. A single full-duplex stream would keep the order
   by itself, but needs authentication per frame and does not pass a buffering reverse proxy.
3. **Eight groups in progress on the leader.** They left in a burst, and later requests waited most of a round trip. The limit is
   now 64, and beyond eight the groups leave 4 ms apart. The limit on seed batches rose from 8 to 64 with it.
4. **A checkpoint's announcement and the next request for signatures shared one request slot,** so a checkpoint took 2 R.

## Each change

One run each, on a 32-core machine at a load of 100 to 150, which adds about 15 ms to a commit. Latencies are medians in ms.

| Version | Acknowledged | Schedule to Seed | Record to Evidence | Visible on every replica | First publication | One change |
|---|---|---|---|---|---|---|
| Before | 183 | 463 | 193 | 504 | 57.2 s | 1.27 s |
| All changes except 1 and 2 | 138 | 399 | 139 | 384 | 59.4 s | 1.23 s |
| All changes except the 64 groups | 142 | 348 | 102 | 343 | - | - |
| All changes | 100 | 278 | 95 | 308 | 9.3 s | 0.65 s |

Cause 4 was not timed by itself, nor were the publisher's own changes: eight trie levels per query instead of five, eight queries
at once, those queries beside the read of the channel, and the release in the request of the last objects. In the second row they
gain nothing measurable without the first change.

## Result and minimum

An idle 32-core EPYC, commit 9eab5a1, three runs with 3 s of load and five levels each.

| | Before, loaded machine | Now | Minimum of this protocol |
|---|---|---|---|
| Commit | 2.3 R | 89 ms, 1.1 R; p99 188 to 197 ms | 1 R |
| Schedule to Seed | 5.8 R | 257 ms, 3.2 R | 3 R: commit, shares, commit |
| The log's part of one dependency level | 8.2 R | 346 ms, 4.3 R | 4 R |
| Visible on every replica | 6.3 R | 265 to 269 ms, 3.3 R | 2.5 R: commit, signatures, announcement |
| First publication | 715 R | 3.9 to 4.0 s, 49 R | 2 R for each 2 MiB request, and the CPU time |
| One change | 16 R | 0.74 to 0.80 s, 10 R | 6 R: connection, three queries, request, commit |

The commit's p99 of 2.4 R fits a request that must open a connection first. A new publisher also spends round trips on finding the
leader.

## Not built

A level could take 3 R if a follower returned its VRF share with its acknowledgement of the `Schedule`, since a majority's shares
would then imply the commit. But the VRF input holds the leaf index, which is known only after every earlier command is applied.
That needs speculative execution or a new seed format.

## The round trips of release 0.2.0

The leader keeps up to 64 append requests and about 4 MiB in flight to each follower, each on its own connection. With R
as the round-trip time from the leader to a majority:

| Step | Takes |
|---|---|
| An acknowledged append, and the binding that it completes | 1 R; 2 R if it names a source |
| The attestation of a receipt or a page | one round trip from the client to a majority that has applied it |
| From a `Schedule` to its `Seed` | 3 R, and up to one grace period for the remaining shares |
| From an append to a cosigned checkpoint on every replica | 2.5 to 3.5 R |

An idle leader commits at once. After a second's worth of commits in a row, it collects submissions and seeds for one
*commit interval*, or until it has 64. The interval is 0.25 ms for each action that needs votes, at least 2 and at most
16 ms.

A checkpoint waits for five commit intervals unless 512 leaves are new. An outside cosigner sees only checkpoints that a
majority has signed.

If a replica has signed too late for every checkpoint of 3 s of growth, the next one waits up to 1 s for it, and then
stays the latest for 0.4 s. So a policy with `min_replicas` above a majority works during a rollout.

The grace period for the remaining shares of a seed is as long as the majority took, but 50 to 250 ms. The leader does
not wait for a replica that missed its last one. Unseeded schedules are replicated state, so a new leader finishes them.
