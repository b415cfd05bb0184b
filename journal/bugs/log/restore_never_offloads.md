# log/restore_never_offloads

**Open.** The fix below was [undone](../../log-small-disks.md#sources) with the rest of its commit, and the script is an expected failure.

Found by an independent model-run check of recoveries. `restore` failed with ENOSPC on a disk of the size that the replica had before.

**Cause.** It wrote every source to the disk.

**Fix and cost.** Blobs beyond `max_local_blob_bytes` go on to the store, one at a time: [small disks](../../log-small-disks.md).

**Test.** The script, and `a_restore_moves_excess_blobs_to_an_empty_store`. `a_restore_trusts_no_copy_by_its_name` looks for the restored blob on the disk, so it now sets a limit that keeps it there.
