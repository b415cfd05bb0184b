# log/returning_replica_serves_abandoned_reads

Found by an independent model-run test of the log. After `--accept-data-loss`, a follower that had been paused answered linearizable reads
from the abandoned history.

**Cause.** The leader's read index was a bare index, which the abandoned entries satisfied.

**Fix.** It is a position. A replica whose log ends in an earlier epoch fails the barrier, and therefore `/health`.

**Cost.** The peer protocol changes.

**Test:** the script, and `a_replica_of_an_abandoned_epoch_passes_no_barrier` in crates/hearth-consensus/tests/group.rs.
