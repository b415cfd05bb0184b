# An accepted loss of every disk keeps retired voters

**Found by.** An independent model-run test of the log.

**Symptom.** The command exits 0, and no leader is elected.

**Cause.** An empty log has the genesis voters. An acceptance applied although only a minority of them had answered. That minority then
left its recovery, where it reads no further command.

**Fix.** A replica acknowledges an acceptance only once a majority of each voter set of the most advanced log has answered. Until then
it leaves the override pending, so one slow probe does not fail the command. The command's error and the status name the missing voters.

**Considered.** Starting the empty log with the voters of the last charter. That charter was lost with the log, and the checkpoints of an
empty log need a majority of the founders' keys. Without those keys or a copy of the log, no rule can resume it.

**Cost.** An acceptance can no longer be given before a majority has started. log/restart_after_accepted_loss_keeps_epoch and
log/empty_disk_forgets_accepted_epoch did that. They now reach the same state with a majority that waits for an undeclared voter.

**Test.** `an_acceptance_is_refused_until_a_majority_of_the_voters_answers` in group.rs. The script follows the error's advice, and requires the log to resume.
