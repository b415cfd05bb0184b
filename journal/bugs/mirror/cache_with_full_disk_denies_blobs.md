# A cache with a full disk answered 404

**Found** by an independent model-run test of the mirrors. It evicted nothing, logged nothing and stayed healthy.

**Cause.** A failed write counted as a missing blob.

**Fix.** The cache evicts the blob's size and answers 202. If that is impossible, it answers 429 and fails `/health`.

**Cost.** A blob that is larger than the disk empties the cache.

**Test.** `a_full_disk_evicts_blobs_and_then_fails_the_health_check`. The script is tests/system/mirror/cache_with_full_disk_denies_blobs.py.
