# A page of `blobs.redb` that was misplaced during a run hid rows

**Found** by reading. The rows read as absent until the next start.

**Cause.** Their own checksums still matched.

**Fix.** The table uses the backend of `state.redb`, which keeps a checksum of every page in memory.

**Cost.** 4 bytes of memory for each 4 KiB of the file. Reopening it after an I/O error now verifies every page.

**Test.** `a_page_that_is_misplaced_while_the_table_is_open_hides_no_row`.
