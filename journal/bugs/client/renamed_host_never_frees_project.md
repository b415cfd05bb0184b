# `gc` never freed the project of a renamed host

**Found by.** An independent model-run check of the fix that caused it.

**Symptom.** After two runs of `sync` under different host names, `gc` kept the deleted project.

**Cause.** One checkout had two [records](../../collection-proofs.md#projects), and no machine could prove the first one deleted.

**Fix.** A record also names the inode and creation time of the project's directory, and `gc` takes all records of that directory for one checkout. The name stays in the location, because containers often have no machine id.

**Test.** The script of this name.
