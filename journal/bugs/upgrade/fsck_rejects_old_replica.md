# upgrade/fsck_rejects_old_replica

Found by an independent model-run test of the operator's tools. `fsck log` called an intact replica of an earlier
release damaged.

**Cause.** It compared rows of different table versions.

**Fix.** For an index of another version it compares the leaves and the root.

**Cost:** none.

**Test:** `an_index_of_another_version_must_replay_to_the_same_root` in crates/hearth-log/tests/replica/recovery.rs.
