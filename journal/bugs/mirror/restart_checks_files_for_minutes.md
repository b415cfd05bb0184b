# A restored mirror checked its files for six minutes

**Found** in a full-size run of `large`, in which a mirror with 600,000 blobs failed `/health` with "checking the blob files".

**Cause.** Each file of a copied directory was synced and recorded alone, and each batch of located variants started another scan.

**Fix.** [One parallel pass, in batches](../../mirror-restarts.md#restart).

**Cost.** That pass takes 8 of the 24 blocking threads, and about 50 MB.

**Tests.** `a_batch_records_copied_files_and_leaves_the_damaged_ones` and `variants_that_no_mirror_stores_hide_no_stored_one`.
