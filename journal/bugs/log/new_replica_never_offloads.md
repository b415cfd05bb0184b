# log/new_replica_never_offloads

Found by an independent model-run check of recoveries. A new replica with a disk of 96 MiB and a blob store never joined a log with 120 MiB of sources.

**Cause.** Eviction waited for the `Rules` leaf, which is applied only after every source is copied.

**Fix and cost.** A recovery copies in batches, and evicts before each: [small disks](../../log-small-disks.md).

**Test.** The script, and log/small_disk_recovers_with_blob_store.
