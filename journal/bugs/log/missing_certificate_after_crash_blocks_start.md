# A crashed replica without its certificate does not start

Found by an independent model-run check of the fixes for recoveries.
A replica that crashes soon after an accepted loss, and loses `raft/certificate`, exits at every start.

**Cause.** Its index has no snapshot yet, so [the check for a missing certificate](missing_certificate_blocks_start.md) cannot tell it from a directory of another network.

**Fix.** None. Treating both as corrupt would let a wrong trust file archive a log. An operator can empty the directory, and the replica then recovers from its peers.

**Test.** The script, as an expected failure.
