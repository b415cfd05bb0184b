# Scheduler adopts unsigned amendment

Found by an independent model-run test of the core.
One follower served an unsigned amendment. Every scheduler stored it and stopped building.

**Cause.** Schedulers and dashboards applied one replica's leaves unchecked.

**Fix.** A majority attests each page before it is applied.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `an_amendment_that_the_log_lacks_is_not_adopted` in crates/hearth-log/tests/replica/attestations.rs, and the script.
