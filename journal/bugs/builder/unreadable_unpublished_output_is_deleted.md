# A builder deleted outputs that it could not read

**Found** by an independent model-run test of the operator's tools. After one start with `EACCES`, no copy of an accepted output remained.

**Cause.** Any error in reading a file's header at the start deleted the file. A review also found that a deferred eviction could delete a new file of the same output.

**Fix.** The store is indexed by id, so the start reads no file, and only proven corruption deletes one. A lock orders deletions and insertions; that race has no test. See [the decision](../../mirror-deletions.md).

**Cost.** None.

**Test.** `keeps_an_output_that_cannot_be_read`, and tests/system/builder/unreadable_unpublished_output_is_deleted.py.
