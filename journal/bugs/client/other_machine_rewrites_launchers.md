# One machine's login broke another's launchers

**Found by.** An independent model-run check of the client.

**Symptom.** In a shared home, `hearth env` pointed every launcher at a path that the other machine lacked.

**Cause.** A launcher named one executable, and a different path counted as a move.

**Fix, undone.** In bdc6f33e the home recorded each machine's path, and a launcher tried each through `/bin/sh`. That [dropped variables](second_executable_drops_variables.md) and
[waited for hung mounts](hung_mount_of_earlier_executable_stops_commands.md) on single machines, which was worse. A copy of the executable in the home was rejected, because machines with different versions would keep replacing it.

**Test.** The script of this name, as an expected failure.
