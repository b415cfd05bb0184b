# A project's rollback on a full disk ran nothing

Found by an independent model-run check of projects.
The rollback exited 0, and `run --project` then exited 2. The comparison with the lock file caused it.

**Cause.** The file `overridden-lock` needed a block, and its failed write was ignored.

**Fix.** It is a short symlink, like the link that the rollback replaces.

**Test.** The script.
