# log/bucket_error_prints_password

Found by an independent model-run check of the log. An error printed the password of `AWS_ENDPOINT_URL`.

**Cause.** `object_store` prints the whole URL.

**Fix.** The URL's credentials are removed first. The request's signature replaced them anyway.

**Cost:** none.

**Test:** `tests/system/log/bucket_error_prints_password.py`.
