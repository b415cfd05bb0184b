# A lagging source made a valid `--release` invalid input

**Found by.** tests/promises, with seed 9112.

**Symptom.** With `--no-mirrors`, `install --release N` exited 2 for a published release.

**Cause.** The source's unsigned claim got the exit status of an absence that the log has confirmed. The fault test met
it only when a pinned install used a mirror that had been rolled back.

**Fix.** An unconfirmed absence of a release or a channel exits 4. The checker is unchanged.

**Cost.** With `--no-mirrors`, a mistyped release or channel exits 4 too.

**Test.** The script, which CI requires.
