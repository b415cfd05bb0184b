# A replay deleted an accepted output

**Found** by an independent model-run check of mirrors. Three mirrors restarted without their tables, and deleted every copy.

**Cause.** Between the dissent and the binding, the file was charged to the variants' quota, which deleted it at once. That also happened to a current mirror within one page of entries.

**Fix.** No quota deletes before the mirror has caught up, or before the end of an update. See [the decision](../../mirror-deletions.md).

**Cost.** Until then, uploads beyond the quota get 507.

**Test.** `no_quota_deletes_a_blob_that_the_log_binds`, and tests/system/mirror/replay_deletes_accepted_output.py.
