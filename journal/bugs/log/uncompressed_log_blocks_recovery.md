# log/uncompressed_log_blocks_recovery

Found by an independent model-run check of recoveries. A replica that used a third of its disk could not recover on that disk.

**Cause.** Segments were archived only after the copy and the replay.

**Fix and cost.** The copy archives each committed segment: [small disks](../../log-small-disks.md).

**Test.** The script, and `a_founder_and_an_empty_replica_archive_segments_before_they_apply_any`.
