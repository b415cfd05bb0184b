# A mirror kept counting a copy that it could not read

**Found** by an independent model-run check of mirrors. It answered 503 for the blob and 200 for `/health`, and a permitted disk replacement lost the output.

**Cause.** The server reported only wrong hashes, and the fingerprint of the file was unchanged.

**Fix.** A copy whose second read gives `EIO` is moved to `unreadable/`, and the blob is fetched again. See [the decision](../../mirror-deletions.md).

**Cost.** A failed read has the file read up to twice more.

**Test.** `an_unreadable_last_copy_is_kept_and_used_again_once_it_is_readable`, and tests/system/mirror/served_read_error_is_not_repaired.py.
