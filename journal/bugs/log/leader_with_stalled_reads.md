# log/leader_with_stalled_reads

Found by an independent model-run test of client histories. With reads of 30 s the leader acknowledged appends but made
no checkpoint.

**Cause.** Only the writer and the state machine were watched.

**Fix.** A read of the root that takes 3 s fails `/health` and ends the leadership. Other work of the leader, such as
seeds, is not tracked.

**Cost:** none.

**Test:** `a_leader_with_a_stuck_operation_hands_over` in crates/hearth-consensus/tests/group.rs.
