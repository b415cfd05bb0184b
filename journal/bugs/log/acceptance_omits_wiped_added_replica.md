# An acceptance omits a wiped replica without an id

**Found by.** An independent model-run test of the log.

**Symptom.** When a survivor returns, the log stays down until a second acceptance.

**Cause.** That replica did not answer at the acceptance and answers now, so `covers_replica` took its loss for a new one.

**Fix.** If the acceptance names only a minority, the loss can indeed be new: the others could have committed entries since. Such an
acceptance is now refused (log/accepted_loss_keeps_retired_voters.md). One that names a majority also covers the replicas that were
absent, while no report has an entry of its epoch or a later epoch. Each commit and each successor would have reached a named process.

**Considered.** Letting unnamed replicas with intact disks complete that majority. A restored disk looks intact, so a later loss could pass silently.

**Cost.** None beyond the refusal.

**Test.** `an_acceptance_covers_an_absent_replica_that_returns_empty_until_its_epoch_is_used` in recovery_rule.rs, and the script.
loss_model.rs checks the rule's safety.
