# log/offloaded_reads_block_uploads

**Open.** The fix below was [undone](../../log-small-disks.md#sources) with the rest of its commit, and the script is an expected failure.

Found by an independent model-run check of recoveries. One anonymous reader for each replica kept the disks full, and `publish` got 507.

**Cause.** Each read copied a blob to the disk for at least 10 s, up to the reserve.

**Fix and cost.** Such copies take at most half of the free space, and an upload evicts them: [small disks](../../log-small-disks.md).

**Test.** The script, and `a_short_disk_evicts_new_blobs_and_defers_further_reads`.
