# A cache never replaced an unreadable blob

**Found** by an independent model-run check of mirrors. Every install through it exited 4.

**Cause.** The server removed only files with wrong hashes, and a cache downloads no blob whose file exists.

**Fix.** A copy whose second read gives `EIO` is moved to `unreadable/`, and the blob is fetched again. See [the decision](../../mirror-deletions.md).

**Cost.** A failed read has the file read up to twice more.

**Test.** `an_unreadable_last_copy_is_kept_and_used_again_once_it_is_readable`, and tests/system/mirror/cache_never_replaces_unreadable_blob.py.
