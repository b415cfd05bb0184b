# An omitted suite deleted its sources

Found by an independent model-run test of publishing and Debian. The import exited 0 and did not name them.

**Cause.** Existing names that the index lacked were filtered out.

**Fix.** The plan fails before any write, and lists each existing source that it cannot update. Cost: one such source stops the
import until its file is deleted or the archive is complete.

**Test.** `rerun_fails_instead_of_deleting_a_source`.
