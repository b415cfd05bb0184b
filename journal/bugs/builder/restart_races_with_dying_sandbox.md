# A restart races with a dying sandbox

Found by a test in CI that kills a builder and starts it at once.
The builder exited with "cannot remove .../scratch: Directory not empty".

**Cause.** Something created a file during the removal. By reading, that was the sandbox probe of the killed process, whose children end shortly after it.

**Fix.** The removal is repeated on that error, for up to 30 s.

**Test.** `an_abandoned_tree_is_removed_once_its_last_writer_ends` in crates/hearth-io/src/tree.rs.
