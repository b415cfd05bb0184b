# A security update replaced a library without its dependent

**Found by.** An independent model-run test of the clients.

**Symptom.** With an i386 instance, the library returned to upstream 1.0 while `tool` 1.3 stayed.

**Cause.** Each binary decided alone whether its later upstream release is still offered.

**Fix.** If one installed binary of a source version yields to updates, all do. Keeping all would hide the update of the
i386 file.

**Cost.** One binary without an offer returns the whole source to the archive at its next update.

**Test.** The script, which CI requires.
