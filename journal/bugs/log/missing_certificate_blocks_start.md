# log/missing_certificate_blocks_start

Found by an independent model-run check of recoveries. A replica without `raft/certificate` passed `fsck`, and exited at every start.

**Cause.** A missing file means epoch 0, whose group id differs from the vote file's.

**Fix.** `fsck` compares the two. The replica treats the file as corrupt, and recovers from its peers, if its index has applied a command under this genesis.

**Cost.** With an empty index it still exits, because a wrong trust file looks the same and must not archive the log.

**Test.** The script.
