# log/transient_read_error_loses_source

Found by an independent model-run check of the storage fixes. After 2 s of `EIO`, all five intact copies of a source stayed in `unreadable/`.

**Cause.** A read moved the file, and only mirrors moved one back.

**Fix.** Every role retries `unreadable/` at its start and periodically. See [I/O errors](../../mirror-deletions.md#io-errors). The replica's own code for the move is gone.

**Cost:** one directory lookup every 5 s.

**Test:** `tests/system/log/transient_read_error_loses_source.py`, and `a_source_that_was_unreadable_on_every_replica_is_served_again`.
