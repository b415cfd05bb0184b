# A mirror never replaced an unreadable table

**Found** by an independent model-run check of mirrors. It stayed at entry 0 until an operator deleted `blobs.redb`.

**Cause.** A lasting `EIO` was no damage, so the same file was opened each second.

**Fix.** An unreadable table is renamed, and deleted once the new one is complete. See [the decision](../../mirror-deletions.md).

**Cost.** Each failed attempt to open the table reads it once more.

**Test.** `an_unreadable_file_is_moved_aside_and_an_unavailable_one_stays`, and tests/system/mirror/unreadable_table_is_never_replaced.py.
