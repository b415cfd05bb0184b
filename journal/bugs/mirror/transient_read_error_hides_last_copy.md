# mirror/transient_read_error_hides_last_copy

Found by an independent model-run check of the storage fixes. After 20 s of `EIO` during a handover, an output was lost although its last copy was intact.

**Cause.** Only the repair queue retried `unreadable/`, and only a holder queues a blob.

**Fix.** Every role retries `unreadable/` at its start and periodically. See [I/O errors](../../mirror-deletions.md#io-errors).

**Cost:** one directory lookup every 5 s.

**Test:** `tests/system/mirror/transient_read_error_hides_last_copy.py`, and `an_unreadable_last_copy_is_kept_and_used_again_once_it_is_readable`.
