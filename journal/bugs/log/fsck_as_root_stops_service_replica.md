# log/fsck_as_root_stops_service_replica

Found by an independent model-run test of the operator's tools. `fsck log` as root created an index file that the service could not open.

**Cause.** Opening an index creates its missing files. `--repair` and the scratch index create others.

**Fix.** Root's `fsck` of a replica, mirror or cache takes the user and group of the data directory, and keeps its capabilities. The
replica's error now names the path. **Cost:** none.

**Test:** the script, which CI requires.
