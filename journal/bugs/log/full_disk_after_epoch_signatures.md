# log/full_disk_after_epoch_signatures

Found by an independent model-run check of recoveries. An accepted loss failed with ENOSPC after the signatures, whose promises then kept an intact majority from resuming.

**Cause.** The base and the new Raft log were two uncompressed copies, and nothing checked the space for the second.

**Fix and cost.** Both are compressed, and a signer checks the space before any replica signs: [small disks](../../log-small-disks.md).

**Test.** The script, `a_base_is_stored_compressed_and_transferred_in_any_order`, and `a_founder_and_an_empty_replica_archive_segments_before_they_apply_any`.
