# log/unreadable_blob_blocks_recovery

Found by an independent model-run test of the log. EIO on one peer kept another replica in recovery.

**Cause.** Each blob was fetched only from the peer that listed it.

**Fix.** After a failure it is fetched from all peers. Every list is still required.

**Cost:** none.

**Test:** the script, which CI requires.
