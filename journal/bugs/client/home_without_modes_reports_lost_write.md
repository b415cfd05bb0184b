# A home without file modes reported a lost write

**Found by.** An independent model-run check of the fix that caused it.

**Symptom.** On NTFS, every package with a file that is not executable failed to install.

**Cause.** [The hash after the flush](../../store-flush.md) includes the executable bit, which that file system does not store.

**Fix.** After a mismatch, the client tests whether the file system keeps that bit. If not, only `close` and the `fsync` of each file prove the write, so an evicted inode can still hide a failure there.

**Tests.** The script, which needs ntfs-3g and so is not in CI.
