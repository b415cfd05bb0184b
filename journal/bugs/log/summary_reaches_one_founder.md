# Only the receiver of a summary waited for the replica that it listed

**Found by.** An independent model-run test of the log.

**Symptom.** As in [core17](recovery_ignores_amended_replica.md), but the new replica could connect to one founder only. The other two
recovered, formed a majority and acknowledged a yank in a second log.

**Cause.** A waiting replica kept a summary to itself, while its answers to probes let its peers recover.

**Fix.** Before a recovery without a leader ends, it copies the epoch and the amendments of the best summary from each peer that it counted,
over the authenticated transport. If a peer fails to answer, the recovery repeats.

**Cost.** One more request to each peer in such a recovery. All of them must run this version, as the upgrade already requires.

**Test.** The script, and `a_recovery_waits_for_a_replica_that_only_a_summary_sent_to_a_peer_lists` in crates/hearth-log/tests/replica/recovery.rs.
