# A re-import deleted an unresolvable source

Found by an independent model-run test of publishing and Debian. The archive had its new version without a binary. The import
exited 0, and `publish` removed the package.

**Cause.** Only names on the command line were errors, and every file outside the plan was deleted.

**Fix.** The plan fails before any write, and lists each existing source that it cannot update. Cost: one such source stops the
import until its file is deleted or the archive is complete.

**Test.** `rerun_fails_instead_of_deleting_a_source`.
