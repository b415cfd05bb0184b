# A handover counted a copy that was being evicted

**Found** by an independent model-run check of mirrors. Nine outputs kept one copy while every `/health` was 200.

**Cause.** The new disk relied on the evicting mirror's copies, and that mirror on the old disk's.

**Fix.** The handover counts only copies that `primary-blobs` confirms, and eviction repeats that query after its downloads. See [the decision](../../mirror-deletions.md).

**Cost.** One more request to each holder for 1,000 evicted outputs, and for each batch of evictions.

**Test.** `a_file_that_its_holder_does_not_confirm_is_a_source_but_no_copy`, and tests/system/mirror/handover_counts_copy_under_eviction.py.
