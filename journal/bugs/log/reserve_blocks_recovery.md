# log/reserve_blocks_recovery

Found by an independent model-run test of the log. A replica whose free space was below the reserve
never recovered from a restart, for lack of a source of 1 kB.

**Cause.** Recovery must copy the blobs of its peers, and the reserve refused each copy.

**Fix.** The blobs that the log refers to may use all but a sixteenth of the reserve during a recovery.

**Cost.** Less room for the Raft log afterwards. A replica that cannot store those blobs still waits, and logs the sizes.

**Test:** the script, which CI requires.
