# A replay deleted a variant that a later action bound

**Found** by an independent model-run check of mirrors. Three mirrors restarted without `blobs.redb`, and deleted every copy.

**Cause.** The variants' quota deleted the file before the replay reached the binding.

**Fix.** No quota deletes before the mirror has caught up, or before the end of an update. See [the decision](../../mirror-deletions.md).

**Cost.** Until then, uploads beyond the quota get 507.

**Test.** `no_quota_deletes_a_blob_that_the_log_binds`, and tests/system/mirror/replay_deletes_variant_bound_later.py.
