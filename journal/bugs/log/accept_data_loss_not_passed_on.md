# log/accept_data_loss_not_passed_on

Found by an independent model-run test of the log. One replica continued, and the others kept waiting for an operator.

**Cause.** Only the declared ids were shared.

**Fix.** Probes carry the acceptance, which names the incarnations that waited. The first version checked only the lost
replicas. The model then found a loss when the replica with the best log stopped answering, so every named replica must
still answer.

**Cost:** the peer protocol changes.

**Test:** `one_acceptance_reaches_every_replica_and_covers_no_later_loss` in crates/hearth-consensus/tests/group.rs.
