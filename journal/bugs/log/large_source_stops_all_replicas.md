# log/large_source_stops_all_replicas

Found by an independent model-run test of the log. One source filled every disk, and the replicas exited.

**Cause.** Blobs left no room for the Raft log.

**Fix.** Each write of a blob leaves 1 GiB free, or a quarter of a smaller file system. Uploads still have no quota, so
one publisher can use up the space for sources.

**Cost:** 1 GiB of each disk.

**Test:** the script, which CI requires.
