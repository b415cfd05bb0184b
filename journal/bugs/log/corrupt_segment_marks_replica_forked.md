# log/corrupt_segment_marks_replica_forked

Found by an independent model-run test of the log. An added replica with a corrupt segment stopped as forked when it met a lagging member.

**Cause.** It took its epoch from the truncated Raft log and its amendments from the index, so the lagging member seemed to have abandoned them.

**Fix.** A replica judges no summary while its Raft log ends before its index. It is in recovery then, and serves nothing.

**Cost.** It answers no summary in that time either.

**Test:** the script.
