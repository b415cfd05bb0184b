# log/abandoned_replicas_adopt_new_epoch

Found by an independent model-run test of the log. After an accepted loss, a restarted founder recovered from the abandoned
replicas, which continued their log in the new epoch. An acknowledged yank was gone.

**Cause.** An epoch was only a high term, and Raft adopts every higher term. That is safe while both histories have the same voters.
Replicas that the abandoned entries added are a majority of their own. The first recovery rule also accepted a leader of an earlier epoch.

**Fix.** A running replica that the acceptance does not name never adopts its epoch. It recovers again when a request, a response or a probe
shows that epoch (epoch.rs). The first rule refuses a leader of an earlier epoch than any report's. The second rule starts an epoch from an earlier log only if every
replica of the acceptance answers or is declared lost (`check_epoch_start`).

**Considered.** Changing only the first rule: a running founder without a leader leaks the term too. Restarting the named replicas as well: that ends the
acceptance, which is bound to their processes.

**Cost.** Version 3 of `absences`, which holds the acceptance's replicas. An unnecessary acceptance makes the replicas that it did not reach recover.

**Not covered.** The abandoned voters could still start the epoch before its first entry; see [log/abandoned_voters_start_epoch](abandoned_voters_start_epoch.md).

**Test:** the script, `replicas_that_abandoned_entries_added_do_not_continue_them_in_the_new_epoch` in crates/hearth-consensus/tests/group.rs, and two tests in recovery_rule.rs.
