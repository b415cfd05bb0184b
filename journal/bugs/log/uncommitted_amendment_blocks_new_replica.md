# log/uncommitted_amendment_blocks_new_replica

Found by an independent model-run test of the log. A new replica waited without end for an amendment that was committed.

**Cause.** A restarted replica kept serving an amendment that recovery had truncated, and a chain replaced another only if it was longer.

**Fix.** After a read barrier a replica drops the amendments that it has not applied. A replica without an id prefers a chain that lists its key.

**Cost.** One barrier after a recovery that has learned of amendments.

**Test:** the script.
