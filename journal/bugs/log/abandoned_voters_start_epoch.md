# log/abandoned_voters_start_epoch

Found by reading during the fix of log/abandoned_replicas_adopt_new_epoch, and reproduced on real processes. Abandoned voters returned after
`--accept-data-loss` and before the first entry of its epoch. Both sides then acknowledged a yank in that epoch.

**Cause.** An epoch was not tied to a set of voters. Each replica started it from the most advanced log that it saw, and two such logs had disjoint majorities.

**Fix.** An acceptance holds the membership of the most advanced log that it saw. A replica that has saved it runs only with that membership or with an entry
of the epoch (`admits_log`). A recovery whose source has another membership saves the next epoch for that source. It starts that epoch once every voter of
the earlier one has saved it, and so has stopped, without showing an entry. Replicas that are declared lost are exempt while they are a minority.

**Considered.** Waiting for the first entry, or ignoring the more advanced log: an acceptance that was given too early would then stop the log, or drop entries
that need not be lost. Waiting only for running replicas with other voters: a replica can be between its choice of a log and its start of Raft.

**What the model found.** The first draft had four faults, for each of which loss_model.rs gave a trace:
- A replica of the acceptance acknowledged an abandoned leader's membership entry. The check now also follows each append.
- The next epoch forgot the earlier voters, so that declaring all of them lost gave up their entries without an acceptance.
- A replica that only the next epoch named also adopted the one before it, with the wrong voters.
- After the fix of log/removed_founder_voids_accepted_loss, an acceptance also covered the later absence of the replica that held the log.

**Cost.** Version 4 of `absences` and of the probe. If the voters of a premature acceptance are retired, the operator must declare them lost and accept again.

**Test:** the script, `abandoned_voters_wait_for_the_first_entry_of_an_epoch` in recovery_rule.rs, and the variants from `WithoutEpochGuard` on in loss_model.rs.
