# One slow mirror stopped the copies between the others

**Found** in [`large` at full size](../../large-rollout.md): a healthy mirror stored 119,000 uploads and 9,400 copies, and all three failed `/health`.

**Cause.** All copies shared 64 slots, and a new blob's copy began before any peer had said that it stores the blob. So most copies asked the slow mirror too, and held their slot until it answered.

**Fix.** A blob is located first, and each source has its own slots. [Slow peers](../../slow-peers.md) has the rules, the measurements and the cost.

**Tests:** `mirror/slow_peer_delays_other_copies`, and `a_slow_peer_delays_only_the_blobs_that_no_other_peer_stores` in crates/hearth-mirror/src/repair/copy_tests.rs.
