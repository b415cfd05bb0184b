# `operator join` could not start the builder after an upgrade

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** If the executable was replaced while `join` waited for the curators, it ended with "cannot start the builder".

**Cause.** The path of a replaced executable ends in ` (deleted)`.

**Fix.** `join` reads its path before the wait, and so starts the new version.

**Tests.** The script.
