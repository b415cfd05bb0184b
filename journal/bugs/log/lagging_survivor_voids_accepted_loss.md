# log/lagging_survivor_voids_accepted_loss

Found by an independent model-run test of the core. It was a regression of log/abandoned_voters_start_epoch. `--accept-data-loss` had no effect if a
running replica had missed the last replacement.

**Cause.** The acceptance did not admit that replica's membership, so it recovered again. That gave it a new incarnation, which ended the consent.

**Fix.** A process that recovers again keeps its incarnation if the acceptance names it, its log has no entry of that epoch, and its vote and log are unchanged.

**Considered.** Binding the consent only to the replicas with lost disks: it would then outlast the restarts of all others.

**Cost:** none.

**Test:** the script. loss_model.rs checks the safety of the kept incarnation.
