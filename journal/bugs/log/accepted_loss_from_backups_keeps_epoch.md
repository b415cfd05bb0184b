# log/accepted_loss_from_backups_keeps_epoch

Found by an independent model-run test of the log. After `--accept-data-loss` on replicas restored from
backups, the returning replicas erased a later yank.

**Cause.** The acceptance started an epoch only if the replicas counted a lost majority, and a restored disk looks intact.

**Fix.** Every acceptance that covers the waiting processes starts an epoch. It is recorded before the declaration that
comes with it, so that no peer resumes on the declaration alone.

**Cost.** One more round of probes.

**Test:** `an_acceptance_starts_an_epoch_although_restored_disks_look_intact` in crates/hearth-consensus/src/recovery_rule.rs.
