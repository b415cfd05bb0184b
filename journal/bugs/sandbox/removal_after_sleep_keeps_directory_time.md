# A removal after a sleep kept the directory's time

**Found by.** An independent model-run check of the sandbox.

**Symptom.** After `sleep 2; rm pages/b`, make skipped a target that depends on the directory.

**Cause.** That of [the chown check](configure_finds_false_chown_bug.md).

**Fix.** The same.

**Tests.** The script.
