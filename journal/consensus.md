# Consensus: storage and transport under openraft

Targets: a commit in about 2 ms on idle loopback, followers that learn of it promptly, 20 MB/s, and
an election in 1 to 2 s. The first design met them.

`cargo run --release -p hearth-consensus --example commit_latency`: five replicas in one process
with 8 threads, on one ext4 disk, two runs at a load average of 16 on 32 shared cores.

| | First run | Second run |
|---|---|---|
| Commit, p50 and p99 | 1.6 and 4.8 ms | 2.2 and 3.3 ms |
| Applied on a follower, p50 | 1.8 ms | 2.4 ms |
| Read barrier on a follower, p50 | 0.7 ms | 0.9 ms |
| 1,000 writers of 200 bytes | 174,000/s | 204,000/s |
| 32 writers of 64 KiB | 93 MB/s | 120 MB/s |
| Failover | 1.3 s | 1.4 s |

## Choices

- **Own segments, no snapshots.** A transparency log keeps every entry anyway, so a snapshot would be
  a second copy and a second recovery path. The cost is that every start reads the whole log.
- **One writer thread.** It merges queued appends into one write and one `fdatasync`. An entry is
  readable from memory at once, so the leader replicates while it syncs.
- **A keyed hash instead of signatures between peers.** Signing and verifying a request and its
  response would add about 140 µs to each call (23 and 47 µs per operation). A static X25519 secret
  from the charter keys needs no handshake and no further key. The construction was first our own, and is now
  libsodium's `crypto_box`, from `dryoc`. A Noise handshake for each request would cost several X25519 operations, and mutual
  TLS would need a second listener.
- **No leader leases for reads.** They would trust clocks, and the fault tests pause processes.
  Concurrent reads share one confirmation round instead.
- **One request in flight per follower,** at first. A write could wait one extra round trip, which
  mattered between sites. [log-round-trips.md](log-round-trips.md) describes the pipeline that replaced it.

openraft waits for the leader's lease, which equals the maximum election timeout, *and then* for the
random timeout. A range of 400 to 800 ms therefore gives elections after 1.2 to 1.6 s.
