# A power loss left btrfs unmountable

**Found by.** An independent model-run test of the client.

**Symptom.** Linux 7.3 failed to replay the log tree after an install without symlinks. The script showed it at its
third power loss.

**Cause.** A defect of the kernel's replay. The client reached it by calling `fsync` on a new directory, moving it to
another parent, and calling `fsync` on both parents.

**Fix.** On btrfs, `syncfs` precedes and follows the move, so the client puts no tree into the log. The rule and its
cost are in client/power_loss_drops_symlinks.md.

**Tests.** The script, whose trigger is random, and `only_a_file_system_without_ordered_metadata_selects_syncfs` in
crates/hearth-client/src/flush.rs.
