# `upgrade` did not restore a package that it could not move

**Found by.** An independent model-run test of the client.

**Symptom.** After a repair, a package whose latest version was yanked stayed missing, and `shell` failed.

**Cause.** Only the closures of the new release were fetched.

**Fix.** An upgrade ends by restoring what the current generation lacks, by the ids in its manifest: from the sources,
or from this machine's local builds. Earlier generations are not restored, because every upgrade could then wait for a
mirror to rebuild an evicted output.

**Cost.** One `lstat` for each tree.

**Test.** Its script, which CI requires.
