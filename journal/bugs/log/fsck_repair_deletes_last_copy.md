# log/fsck_repair_deletes_last_copy

Found by an independent model-run check of the log. After one flipped bit in the Raft log of the last disk, `fsck log --repair` deleted the index, which held the last copy of 50 entries.

**Cause.** The replay stopped at the damage, and the unchecked index counted as wrong.

**Fix.** An index is removed only if the replay reached its position and differs, or if it is corrupt and the Raft log has no problem.

**Cost:** none.

**Test:** `tests/system/log/fsck_repair_deletes_last_copy.py`, and `the_base_comes_from_an_index_that_has_outlasted_every_raft_log`.
