# Swapped pages of blobs.redb hid missing blobs

**Found** by an independent model-run test of the core. `/health` stayed 200.

**Cause.** The rows of a misplaced page match their own checksums, and only `fsck` verified the pages.

**Fix.** A mirror verifies redb's page checksums when it first opens the table, and replaces a damaged one.

**Cost.** Each start reads the whole table; this was not measured at scale. A page that is misplaced while the mirror runs is found only by `fsck` or the next start, unless it has been rewritten by then.

**Test.** `swapped_pages_reset_the_table`, and tests/system/mirror/swapped_table_pages_hide_missing_blobs.py.
