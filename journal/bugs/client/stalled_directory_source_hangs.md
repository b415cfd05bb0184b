# A blocked directory source hung the command

**Found by.** An independent model-run test of the client.

**Symptom.** An install never exited while a read of its first source blocked, although the mirrors had served
everything.

**Cause.** Dropping the runtime waited for the abandoned read.

**Fix.** That of `governance/unresolvable_replica_delays_commands.md`: a command waits at most 1 s for abandoned blocking
tasks.

**Cost.** None beyond that entry's.

**Test.** Its script, which CI requires.
