# governance/unresolvable_replica_delays_commands

Found by an independent model-run test of governance. With one replica's name unresolvable, `status` took 28 s.

**Cause.** An attestation dials every replica, and dropping the runtime waited for the abandoned `getaddrinfo`.

**Fix.** A command waits at most 1 s for the blocking tasks that it has abandoned. Nodes still wait for theirs.

**Cost.** Such a task can be cut off by the exit, as by a kill.

**Test:** the script.
