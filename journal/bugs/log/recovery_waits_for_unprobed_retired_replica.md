# Recovery waits for a replica that it never asks

**Found by.** An independent model-run test of the log.

**Symptom.** The log stays down until a running retired replica is declared lost.

**Cause.** `check_epoch_start` requires every voter of the acceptance, but `visit_members` omitted them, so they were neither probed nor admitted.

**Fix.** The voters of the saved acceptance are peers until the replica's log has an entry of that epoch. A successor holds only the ids of the
earlier voters, so their keys come from the log's membership entries or from the acceptance that the process saw before.

**Cost.** The key of such a retired replica is admitted until the epoch's first entry.

**Test.** `a_recovery_probes_the_retired_voters_of_an_acceptance` in group.rs, and the script. Its acceptance by a minority is now refused,
so it uses a majority of which one replica cannot recover.
