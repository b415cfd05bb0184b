# An overlay hid a failed write

**Found by.** An independent model-run check of the client.

**Symptom.** With the home on overlayfs above a full thin volume, the install exited 0, and the bytes were wrong after a remount.

**Cause.** The client relied on `syncfs`, which on overlayfs returns no error of the file system below.

**Fix.** `syncfs` counts as proof only on four known file systems. [The flush and its proof](../../store-flush.md).

**Tests.** The script, and `a_lost_write_is_reported_wherever_syncfs_does_not_prove_it`.
