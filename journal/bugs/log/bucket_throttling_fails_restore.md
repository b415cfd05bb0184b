# log/bucket_throttling_fails_restore

Found by an independent model-run check of the log. `restore` failed after 3 s of `503 SlowDown`.

**Cause.** `object_store` ignores `Retry-After`, and used its retries within a second.

**Fix.** The connector waits for that header, up to 30 s.

**Cost:** none.

**Test:** `tests/system/log/bucket_throttling_fails_restore.py`.
