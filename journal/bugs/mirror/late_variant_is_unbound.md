# A late variant or failure log was kept as one unbound copy

**Found** by reading the code. A blob that no node delivered for ten minutes was forgotten.

**Cause.** The mirror deleted its row, and so its reason to keep and replicate the blob.

**Fix.** The row moves to another table. An upload restores it, and each handover asks the other mirrors about it.

**Cost.** One row for each such blob, and one query for 5,000 of them every hour.

**Test.** `a_late_upload_of_an_abandoned_variant_is_kept_as_a_variant`; the hourly query has none.
