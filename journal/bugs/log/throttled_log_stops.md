# log/throttled_log_stops

Found by an independent model-run test of overload. Replicas that each ran for 1 s of every 3 s held 33 elections in 180 s, and the log stopped for up to 22 s.

**Cause.** openraft measures silence by the clock. A leader that woke up had lost its lease, and stayed silent for its whole second. A follower
that woke up campaigned at once.

**Partial fix.** silence.rs counts both in samples, which stop during a pause, and replaces openraft's `quorum_loss_probe_interval`. A replica that was paused twice within 10 s waits
for 50 samples. Longer fixed timeouts were rejected, because they would delay every failover. Two runs of the script then saw no election, and longest
stops of 7.8 and 23.0 s.

**What remains.** The second run fails. By reading, openraft refuses a write unless a majority has answered a request of the last 0.8 s, so nothing commits
while the leader's second overlaps with those of fewer than two followers. That lease is also the election timeout, and cannot change at run time.

**Cost.** Throttled replicas replace a dead leader after 5 s of their own running time.

**Test:** the script, and `repeated_pauses_extend_both_timeouts_by_a_bounded_time` in crates/hearth-consensus/src/silence.rs.
