# `gc` failed on a full disk

**Found by.** An independent model-run test of the client.

**Symptom.** It exited 1 on every run, and freed no inputs of local builds.

**Cause.** Opening the store of local builds creates a scratch directory.

**Fix.** `gc` deletes in that store without opening it. A tree or generation whose rename needs space is deleted in
place, as in `client/rustup-1239-overlay-lower-layer.md`.

**Cost.** None.

**Test.** Its script, which CI requires.
