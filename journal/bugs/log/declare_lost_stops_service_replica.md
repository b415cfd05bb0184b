# log/declare_lost_stops_service_replica

Found by an independent model-run test of power losses and disk faults. With umask 027 the replica could not read the
override, and exited at every start.

**Cause.** A failure to read it ended recovery.

**Fix.** The command sets mode 644, and the replica only warns about an unreadable override.

**Cost:** none.

**Test:** the script, which CI requires.
