# A repeated backup kept a damaged manifest

Found by an independent model-run check of backups.
After a flipped bit in a manifest, a second backup exited 0, and `restore` still failed. The fix for tails of equal length caused it.

**Cause.** The name without a ballot was kept whenever it parsed, because it may be the only manifest of another tail.

**Fix.** It is kept only if its indexes and certificate equal the new one's, and all its archives exist.

**Cost.** One probe for each archive, if such a manifest exists.

**Test.** The script.
