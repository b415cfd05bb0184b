# A global program lost the project's `/pkg`

**Found by.** An independent model-run test of the client.

**Symptom.** It silently got the default profile's packages if the two profiles needed different outputs of one library.

**Cause.** The store has no union of outputs from two profiles, and the launcher then fell back to its own view.

**Fix.** The parts of a missing union are merged by bind mounts. Creating the union on demand was rejected: it needs the
store's lock and a writable home, and no generation would keep it from `gc`.

**Cost.** One mount for each entry of the directories that the parts share.

**Test.** Its script, which CI requires.
