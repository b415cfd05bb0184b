# Root's new alias lost its name after the upgrade

**Found by.** An independent model-run check of the fix that caused it.

**Symptom.** Root's start through a new symlink ran the program under its plain name.

**Cause.** Root took the [id of the profile's owner](root_alias_blocks_gc_and_repair.md), who cannot write an `aliases` that root created under a58d3112.

**Fix.** It takes the id of the owner of the directory that it writes.

**Test.** The script, which needs the released program and so is not in CI.
