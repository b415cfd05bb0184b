# Alternating root layers are built again

Found by an independent model-run check of [the quota errors](../../quota-errors.md).
Two roots of 25 MB evict each other under a limit of 200 MB.

**Cause.** Only the latest root may exceed the derived trees' own share.

**Fix.** None. A larger share needs sizes in disk blocks, or it [exceeds the limit](unused_root_layers_exceed_disk_limit.md).

**Test.** The script, as an expected failure.
