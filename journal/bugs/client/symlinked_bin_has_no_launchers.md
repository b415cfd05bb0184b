# A `bin` that is an absolute symlink gave no launchers

**Found by.** An independent model-run test of the client.

**Symptom.** `run` said that the package has no program.

**Cause.** The kernel resolved the symlink against the host's `/pkg`.

**Fix.** It is resolved in the root's view, with the sandbox's resolver. Existing generations get the launchers from the
next `env`, `run` or `upgrade`.

**Cost.** One view for each such root.

**Test.** Its script, which CI requires.
