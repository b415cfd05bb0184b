# log/damaged_index_key_wrong_verdict

Found by an independent model-run test of the log. A flipped bit in a key turned `accepted` into `unscheduled`.

**Cause.** Only values had checksums, and redb checks no page on a read.

**Fix.** A storage backend checks each block against a checksum in memory. The integrity check at open, which supplies
them, runs for every file size.

**Cost:** a start also reads row files above 1 GiB in full (not measured), and 1 to 2 MiB of memory for each GiB.

**Test:** `a_key_that_is_damaged_while_the_file_is_open_is_not_an_absent_row` in crates/hearth-store/src/file.rs.
