# An evicted inode hid a failed write

**Found by.** An independent model-run check of the client.

**Symptom.** The install exited 0 with 4,178,000 of a file's 4,194,304 bytes wrong.

**Cause.** Each file was reopened for `fsync`, and the kernel drops a writeback error with the inode.

**Fix.** The tree is hashed after its flush. [The flush and its proof](../../store-flush.md).

**Tests.** The script, and `a_lost_write_is_reported_wherever_syncfs_does_not_prove_it`.
