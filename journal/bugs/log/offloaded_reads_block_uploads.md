# log/offloaded_reads_block_uploads

Found by an independent model-run check of recoveries. One anonymous reader for each replica kept the disks full, and `publish` got 507.

**Cause.** Each read copied a blob to the disk for at least 10 s, up to the reserve.

**Two fixes were undone.** A limit on reads [starved some of them](../../log-small-disks.md#sources), and an eviction by the upload [delayed ordinary uploads](upload_chunks_wait_for_evictions.md).

**Test.** The script, as an expected failure.
