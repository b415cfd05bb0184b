# log/fsck_scratch_index_fills_disk

Found by an independent model-run test of the operator's tools. An `fsck log` that ran out of space left the disk full.

**Cause.** Only a successful replay removed `index.fsck`.

**Fix.** Every replay removes it, and so does a starting replica, in case `fsck` was killed. **Cost:** none.

**Test:** the script, and `fsck_removes_its_scratch_index_after_a_failure` in crates/hearth-log/tests/replica/recovery.rs.
