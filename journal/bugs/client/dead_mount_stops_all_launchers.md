# One dead mount stopped every program

**Found by.** An independent model-run test of the client.

**Symptom.** With a top-level FUSE mount that had lost its server, every launcher exited 126.

**Cause.** Building the new root called `lstat` on each top-level entry.

**Fix.** The type comes from the listing. An entry that cannot be mounted is omitted if `lstat` fails on it too.

**Cost.** None. A hard NFS mount without a server was not tested.

**Test.** `dead_top_level_mount_stops_no_program` in crates/hearth/tests/client/environment.rs, which needs /dev/fuse.
