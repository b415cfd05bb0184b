# Blobs took a mirror's last inode

**Found** by an independent model-run check of mirrors. With small outputs on a file system of one inode for 16 KiB, a mirror stopped following the log.

**Cause.** `min_free_bytes` reserved no inodes, and the evidence replaces its head through a new file.

**Fix.** A reserve of bytes also keeps 4,096 inodes free, or a sixteenth of them. Below that the disk counts as full, for a replica's sources too.

**Not done.** Only `max_bound_bytes` starts an eviction. So such a mirror fails `/health` until that is lowered, or it gets more inodes.

**Tests:** `mirror/blobs_take_last_inode`, and `a_reserve_of_bytes_also_keeps_inodes_free` in crates/hearth-blob/src/directory.rs.
