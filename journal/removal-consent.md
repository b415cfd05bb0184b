# Consent to remove packages

**Problem.** Publishing a subdirectory and promoting it removed 100 of 101 packages from `stable`. Both commands exited 0.

| Option | Result |
|---|---|
| Refuse above a share of the channel | one forgotten file is a loss too |
| Count removals among the log's regressions | covers only `promote`, and a replica of an earlier release would report none |
| **Compare the two tries in the publisher** | one function for `publish`, `promote` and `review`. It reads only the subtrees that differ |

The log admits a release only as the successor of the compared one, so a concurrent release is a conflict and no unseen removal.

`hearth devnet up` puts a sample on `stable`, which a first real collection must replace. That release is known by its message. A
collection that keeps one of its recipes is an edit of the sample, and needs consent like any other.

**Tests.** crates/hearth/tests/client/removals.rs and publisher/subdirectory_removes_packages.
