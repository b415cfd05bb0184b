# upgrade/upgrade_after_replica_key_rotation

Found by an independent model-run test of the operator's tools. After every key was rotated, the upgraded replicas
waited for each other for ever.

**Cause.** Each looked for its id in the discarded index, and listened only afterwards.

**Fix.** The id comes from the Raft log, and a replica listens while it lacks one. The size and root of a removed index
are also kept, and a replay that differs stops the replica.

**Cost:** a second scan of the log when the index is rebuilt.

**Test:** `replicas_recover_after_every_key_and_url_was_replaced` in crates/hearth-log/tests/replica/recovery.rs.
