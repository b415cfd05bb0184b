# Replica url serves html

Found by an independent model-run test of other systems' bug reports.
An HTML page with status 200 at one replica's URL stopped building and mirroring.

**Cause.** Any 2xx made a replica the preferred one before its body was decoded.

**Fix.** The body is decoded within the attempt.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `an_append_is_logged_whatever_the_first_replica_answers` in crates/hearth-log/tests/replica/attestations.rs, and the script.
