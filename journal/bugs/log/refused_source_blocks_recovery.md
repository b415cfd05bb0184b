# log/refused_source_blocks_recovery

Found by an independent model-run test of the log. A source that only the largest disk had accepted
kept all five replicas down after a restart.

**Cause.** Recovery required every blob of every peer.

**Fix.** When the blobs do not fit, recovery omits those that no command of its Raft log refers to. Counting holders would
be unsound: one copy may be all that is left of a majority.

**Cost.** Such a recovery reads the whole Raft log, once for each peer with such blobs. A blob whose entry is proposed during
that recovery can have one copy fewer than the leader counted.

**Test:** the script, which CI requires.
