# A handover counted a variant as a copy

**Found** by an independent model-run check of mirrors. An output kept one copy while every `/health` was 200.

**Cause.** A holder stored the evicted output's bytes as a variant, which its quota later deleted.

**Fix.** The handover counts only copies that `primary-blobs` confirms, and eviction repeats that query after its downloads. See [the decision](../../mirror-deletions.md).

**Cost.** One more request to each holder for 1,000 evicted outputs, and for each batch of evictions.

**Test.** `a_file_that_its_holder_does_not_confirm_is_a_source_but_no_copy`, and tests/system/mirror/handover_counts_variant_as_copy.py.
