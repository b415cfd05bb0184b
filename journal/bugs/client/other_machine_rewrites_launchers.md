# One machine's login broke another's launchers

**Found by.** An independent model-run check of the client.

**Symptom.** In a shared home, `hearth env` pointed every launcher at a path that the other machine lacked.

**Cause.** A launcher named one executable, and a different path counted as a move.

**Fix.** The home records each path with its [location](../../collection-proofs.md#projects). A path is dropped once it is deleted or succeeded there, and while several remain, a launcher tries each. A copy of the executable in the home was rejected, because machines with different versions would keep replacing it.

**Cost.** With several paths, each start passes through `/bin/sh`. That includes one machine with executables on two disks or below two entries of `/`.

**Test.** The script of this name.
