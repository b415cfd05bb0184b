# One attestation for each commit

**Problem.** A builder asked all five replicas to attest each receipt ([attestations.md](attestations.md)). That made five requests, five signatures and five
screenings under the state's lock for each record, and 80% of a follower's time when each request had one record.

| Option | Result |
|---|---|
| A cosigned checkpoint with an inclusion proof | checkpoints are 20 ms apart and wait for outside cosigners. Rejected by argument |
| Followers sign the size and the root of each commit | the inclusion proof then has up to 30 hashes, read from tiles. Rejected by argument |
| **The leader asks for an attestation of the commit's own leaves, as a small tree** | it reuses the claim route, followers keep no state, and a proof has about 8 hashes from memory |

The protection is the same: the client counts a majority's signatures under its charter. They have no nonce, because a claim about committed leaves never becomes
false. After an accepted loss a replica can replay a proof from the abandoned history, but only for a record that this history had committed.
Duplicates, rejections, forwarded appends and other submissions keep the old route, which is also the fallback. So a leader gains nothing by withholding a proof.

Three alternating runs on 32 idle cores, 1c6977be against 463f5011, on a tmpfs:

| | Before | After |
|---|---|---|
| `log --batch-length 1`, records/s | 11,200 to 12,100 | 13,900 to 14,400 |
| Its CPU time for each record: a follower; the leader | 243 to 256; 332 to 342 µs | 59 to 63; 132 to 140 µs |
| `log`, 16 records in a request, records/s | 48,800 to 52,100 | 63,300 to 64,800 |
| Its acknowledgement at 25,000/s: p50; p99 | 20 to 23; 46 to 53 ms | 18 to 19; 37 to 40 ms |
| `noop` at scale 0.1: runs/s; CPU time for each run | 2,270 to 2,400; 5.7 to 6.0 ms | 2,620 to 2,880; 4.2 to 4.8 ms |

The first row is probably bounded by latency now: its 256 connections each wait about 18 ms, and the five replicas use 5 of the 32 cores.
