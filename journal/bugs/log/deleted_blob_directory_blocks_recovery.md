# log/deleted_blob_directory_blocks_recovery

Found by an independent model-run test of the core. After `blobs/` of the leader was deleted, it restored nothing, and no follower could recover.

**Cause.** Listing the missing directory failed, in the repair and in each answer to a peer.

**Fix.** The listing creates the directory again. **Cost:** none.

**Test:** the script, which CI requires.
