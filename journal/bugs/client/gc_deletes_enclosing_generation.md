# `gc` deleted files of an enclosing profile

**Found by.** An independent model-run test of the client.

**Symptom.** A `gc` in another PID namespace deleted packages that a running program had under `/pkg`.

**Cause.** Only the generation of the program's own profile was pinned.

**Fix.** The program also inherits a pin of the enclosing generation.

**Cost.** One descriptor.

**Test.** Its script, which CI requires.
