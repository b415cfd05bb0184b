# overload/throttled_log_stops

Found by an independent model-run test of overload. Replicas that each ran for 1 s of every 3 s held 33 elections in 180 s, and the log stopped for up to 22 s.

**Cause.** openraft measures silence by the clock. A leader that woke up had lost its lease, and stayed silent for its whole second. A follower
that woke up campaigned at once.

**Fix.** silence.rs counts both in samples, which stop during a pause, and replaces openraft's `quorum_loss_probe_interval`. A replica that was paused twice within 10 s waits
for 50 samples. Longer fixed timeouts were rejected, because they would delay every failover. The script then saw no election, and a longest stop of 7.8 s.

**Cost.** Throttled replicas replace a dead leader after 5 s of their own running time.

**Test:** the script, and `repeated_pauses_extend_both_timeouts_by_a_bounded_time` in crates/hearth-consensus/src/silence.rs.
