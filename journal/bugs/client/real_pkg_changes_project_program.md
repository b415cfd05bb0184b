# An upgrade swapped the libraries of a project's running program

**Found by.** An independent model-run test of the client.

**Symptom.** With `/pkg` linked to the default profile, a locked project's program read version 1 of a library and then
version 2.

**Cause.** The namespace was skipped whenever `/pkg` had the right trees at the start.

**Fix.** A symlink at `/pkg` serves only the profile that it points into.

**Cost.** On a host without namespaces, programs of other profiles exit 126 even while the linked profile has the same
builds.

**Test.** Its script, which CI requires.
