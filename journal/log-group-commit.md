# Group commit and pacing

## Problem

The log must take 50,000 records/s, and also be cheap and quick at the few hundred per second of a normal rebuild. The
first version merged whatever was queued and proposed at once. A profile at 500 single-record requests per second showed
0.86 cores on the leader and 0.39 on each follower: about 5 ms of CPU per commit, with about 20 context switches on each
replica, against 0.05 ms for the signature.

## Options

`hearth-bench log --rate 700 --batch-length 1`, five replicas, one run each at a load average near 90. Pacing was 5 ms
with a burst of 16.

| Change | Cores | Ack p50 | Schedule to Seed, back to back |
|---|---|---|---|
| none | 3.5 | 2.8 ms | 4.7 ms |
| pacing | 1.8 | 6.5 ms | 7.4 ms |
| 4 runtime workers instead of 32 | 3.1 | 3.1 ms | 5.1 ms |
| a checkpoint every 50 ms instead of 20 | 3.7 | 3.0 ms | 4.3 ms |
| all three | 2.0 | 6.6 ms | 7.8 ms |
| all three, 1 worker | 1.3 | 7.7 ms (p99 25) | 7.0 ms |

Pacing is the only clear gain. I had expected checkpoints to matter, and they did not. A burst of 16 slowed chains of
dependency levels, so the pacer now has a burst of 256 commands and an interval of 4 ms: an idle log never waits.

## Result and roofline

An idle 32-core EPYC with all five replicas and the driver on one disk, three alternating runs. `632d4ee` is the first
version; `622f3ef` adds pacing and the row caches of [log-storage.md](log-storage.md), which were not measured apart.

| | `632d4ee` | `622f3ef` |
|---|---|---|
| Records/s, 16 per request | 65,800 to 71,200 | 70,700 to 80,300 |
| Records/s, 1 per request | 35,700 to 36,700 | 36,800 to 39,900 |
| Ack p50 at 25,000/s | 10.6 to 14.1 ms | 13.7 to 14.8 ms |
| Ack p99 at 25,000/s | 48 to 86 ms | 45 to 77 ms |
| Visible on every replica, p99 | 91 to 129 ms | 80 to 129 ms |
| Schedule to Seed, p50 | 4.5 to 5.0 ms | 5.2 to 6.4 ms (with 15 ms between levels) |
| Record to Evidence, p50 | 2.1 to 2.4 ms | 2.3 to 2.7 ms |

A follower spends 38 us per record, over half of it in curve arithmetic. With the leader's 47 us that is 200 us, so 32
cores bound the rate at 160,000/s. The measured half of that is set by the leader's serial part: screening and applying
exclude each other, and one replica alone reaches only about 100,000/s. Single-record requests add 40 us of HTTP and
miss 50,000/s. Caching decompressed builder keys would save about a tenth of the CPU, and was not tried.

A commit needs one round trip and one fsync, under 1 ms here; Evidence takes one commit and a Seed two, plus a share
round trip and about 1 ms of VRF work. Both are about twice that floor.

On five 4-core virtual machines behind tunnels (a lookup took 5 ms), a version with the first pacer sustained 25,400
records/s, bound by its slowest follower. At 25,000/s the ack p99 was 95 ms and that follower's visibility p99 1.5 s.
