# An I/O error deleted a local build

Found by reading the code. A client deleted its only copy of a local build after any failure to verify it.

**Cause.** `find_trees` took an I/O error as damage, and `retain_entries` took an unreadable manifest as unneeded.

**Fix.** A cache without eviction removes an entry only if a second read shows that it is incomplete or has other bytes.
Otherwise the command fails and names the directory. An entry that stays unreadable must be deleted by hand.

**Test.** `io_error_removes_no_entry_of_a_cache_without_eviction` in crates/hearth-executor/src/derived.rs.
