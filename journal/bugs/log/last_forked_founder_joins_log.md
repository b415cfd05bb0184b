# log/last_forked_founder_joins_log

Found by an independent model-run test of the log. The last running founder of a fork followed the first log's leader, and served a mix of both logs.

**Cause.** Only a recovery compared entries; see [log/equal_terms_hide_fork](equal_terms_hide_fork.md). Raft compares positions.

**Fix.** Every peer request carries the position of its sender's last membership entry. A running replica that lacks this entry refuses votes and a
new leader's appends until it has compared their common entries (comparison.rs). At a difference it recovers again, and names the fork.

The script then failed in 1 of 3 runs for another cause. A wiped founder served a correct prefix of one leaf, because it replayed only what its
source had applied, and that source was recovering too. It now replays what any replica with its source's log has applied.

**Considered.** Recovering without a comparison: a replica that only missed a replacement would then wait for a leader that has crashed. Refusing only
discovered members: the new leader can be a founder that has recovered.

**Cost.** The peer protocol changes. A replica that misses both a membership entry and a change of the leader reads the whole log from a peer once before it votes or follows.

**Test:** the script. `a_replica_that_missed_a_replacement_elects_the_new_member_without_a_recovery` in crates/hearth-consensus/tests/group.rs covers the healthy case.
