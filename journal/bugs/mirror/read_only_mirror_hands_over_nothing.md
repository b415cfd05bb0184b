# A mirror on a read-only disk denied all its blobs

**Found** by an independent model-run test of the operator's tools. Its handover ended without a copy.

**Cause.** `blob-states` answered `Missing` after any error, and the table could not be opened.

**Fix.** Mirrors ask with `?unchecked`. A file that exists then counts as stored, and a failed `stat` fails the query. Builders and schedulers still get `Stored` only for a checked file. Failing every such query was rejected: the blobs would never be copied.

**Cost.** An unchecked file is a source in a handover, but does not count toward the two copies. Its mirror fails `/health` meanwhile.

**Test.** `a_mirror_that_cannot_open_its_table_hands_over_its_blobs`, and tests/system/mirror/read_only_mirror_hands_over_nothing.py, which now deletes the second copies.
