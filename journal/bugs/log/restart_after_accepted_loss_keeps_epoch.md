# log/restart_after_accepted_loss_keeps_epoch

Found by an independent model-run test of the log. A restart between `--accept-data-loss` and the resumption
left the log in its old epoch, and returning replicas erased a later yank.

**Cause.** The acceptance was only in memory, and the saved declaration alone resumed the log.

**Fix.** A replica with an intact log saves the epoch's term as its vote when it learns of the acceptance. A lost disk
saves none, because it would then count as intact. So the bug remains if only lost disks learned of the acceptance.

**Cost.** An acceptance that turns out to be unnecessary also starts an epoch.

**Test:** the script, which CI requires.
