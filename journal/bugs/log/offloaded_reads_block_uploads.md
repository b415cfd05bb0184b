# log/offloaded_reads_block_uploads

Found by an independent model-run check of recoveries. One anonymous reader for each replica kept the disks full, and `publish` got 507.

**Cause.** Each read copied a blob to the disk for at least 10 s, up to the reserve.

**Fix and cost.** An upload that lacks space evicts such copies: [small disks](../../log-small-disks.md).

**Test.** The script, and `a_short_disk_evicts_new_blobs`.
