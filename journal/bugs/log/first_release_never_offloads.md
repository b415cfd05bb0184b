# A network's first release is not offloaded

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
It gets 507 if it exceeds the replicas' disks.

**Cause.** No blob leaves the disk before the `Rules` leaf, which that release precedes.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
