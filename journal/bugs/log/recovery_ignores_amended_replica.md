# Recovery ignored a replica that only an amendment listed

**Found by.** An independent model-run test of the log, with log/erased_retired_replica_forks_log.

**Symptom.** A lagging, a restored and an erased founder resumed a log without an acknowledged yank, with no command of an operator.
They had the amendment that added its holder: in a log that ended before the learner's entry, or from that replica's messages.

**Cause.** The second rule required only the members of the last Raft membership entry.

**Fix.** After a recovery without a leader has copied its log, the replica reads that log's amendments, or those of a summary that
extends them. Each replica that they add after the last completed change must have answered or be declared lost. Otherwise the recovery repeats, and waits for it.

**Considered.** Waiting for the replicas of any offered chain. An offer has no epoch, so abandoned replicas would block each restart of a
resumed log. The exchange of chains is also periodic, and so could miss the source's amendments.

**Cost.** Such a recovery reads the unapplied entries once more. After an outage of a majority, a replica whose amendment is logged but uncommitted must answer or be declared lost.

**Test.** Both scripts, and the two tests `a_recovery_waits_for_a_replica_that_only_*` in crates/hearth-log/tests/replica/recovery.rs.
