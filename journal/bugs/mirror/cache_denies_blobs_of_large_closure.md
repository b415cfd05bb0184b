# A cache on a full disk denied a blob that it had just fetched

**Found** by an independent model-run test. The install exited 4.

**Cause.** Another fill evicted the blob before the response opened it.

**Fix.** The answer is then 202, and the client asks again.

**Cost.** The blob is downloaded again.

**Test.** `a_blob_that_is_evicted_right_after_its_fill_is_pending`, and tests/system/mirror/cache_denies_blobs_of_large_closure.py.
