# log/restore_as_root_stops_service_replica

**Open.** The fix below was [undone](../../log-small-disks.md#sources) with the rest of its commit, and the script is an expected failure.

Found by an independent model-run check of recoveries. After root had restored a backup, the service could not open its files.

**Cause.** `restore` took the owner from the data directory, which its own hint tells the operator to move away.

**Fix.** It takes the owner of the nearest ancestor that exists. If that is root, the operator must still create the directory.

**Test.** The script.
