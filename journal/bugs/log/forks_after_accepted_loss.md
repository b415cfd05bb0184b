# log/forks_after_accepted_loss

Certificates have since replaced every fix below, and the clock: [log-epochs.md](../../log-epochs.md).

Found by the model checker and by reasoning, during the fixes of log/returning_replica_erases_new_entries and
log/restart_after_accepted_loss_keeps_epoch. Absent replicas could fork the log after `--accept-data-loss` in three ways.

## Only empty disks knew of the acceptance before a restart

**Cause.** The epoch was saved as a vote, which an empty disk must not have, while every disk saved the declaration.

**Fix.** The term is a field of `absences`, so no replica stores or receives the declaration without it. It only raises ballots. The consent
to a loss stays bound to the waiting processes.

**Cost.** Version 2 of that file, and of the probe. All replicas must be upgraded together.

**Test:** tests/system/log/empty_disk_forgets_accepted_epoch.py, and `DeclarationWithoutEpoch` in loss_model.rs.

## The lost entries had added replicas

**Cause.** The added replicas can be a majority of their own, and the new epoch neither knows nor answers them.

**Fix.** They send a signed summary to each member that refuses them, and get one back. If a member has applied an entry of a
later epoch, lacks an amendment that they applied, and does not list them, they exit and refuse their directory.

**What has no fix.** Until one message arrives from the new epoch, they see what a majority sees when a minority is cut off, and that
majority must keep serving.

**Test:** tests/system/log/abandoned_replicas_continue_log.py. The model does not cover this exchange, which is outside Raft.

## A second acceptance that has not seen the first

**Cause.** Both chose the same epoch, so the first history could outrank the second, or hold other entries at equal positions.

**Fix.** The epoch is the larger of the next unseen one and the seconds since 2026. A purely time-based term had been rejected, because safety
would depend on clocks. Here the clock decides only between epochs that were equal before.

**Why a clock.** Replicas a and b accept a loss without c. Then b and c lose their disks and accept a loss without a. Then b
loses its disk again. Swapping a and c in this run gives the same two disks, with the opposite history as the right one. So no rule without a clock can
choose. It could only stop for an operator.

**Considered.** Letting the acceptance mark each absent replica as abandoned. The first acceptance's mark on c then returns with a, and stops or
wipes c although every clock is right.

**What remains.** If the second acceptance's clock is not later than the first's was, the first history can still win.
The second's entries are then archived, not deleted. The swap above is the proof: with a wrong clock, the run in which the first
history must lose has the same disks and messages as a run with right clocks in which it must win. Stopping in both would let any stale
disk stop a log whose clocks are right.

**Test:** `a_second_accepted_loss_outranks_a_first_that_no_replica_remembers` in crates/hearth-consensus/tests/group.rs, and
`WithoutClock` in loss_model.rs.
