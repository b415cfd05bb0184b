# A failed install disables the check of the lock file

Found by an independent model-run check of projects.
After a failed `install --project`, a switch of branches and a rollback, `run --project` ran another version than the lock file names.

**Cause.** `overridden-lock` is written before the command changes anything, and names no generation.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
