# `min_replicas = 4` failed during a rollout

Found by an independent model-run test of the client. Half of the installs exited 4 without any fault.

**Cause.** The log publishes a checkpoint 3 ms after a majority has signed it, and a client asked each mirror once.

**Fix.** The client asks such servers again every 100 ms, for up to 10 s. Waiting for all replicas in the log would let
one slow replica delay every client.

**Cost.** An unsatisfiable policy fails after 10 s. For a replica that misses every checkpoint of a rollout, see
log/distant_replica_signs_no_checkpoint.md.

**Test.** `a_server_is_asked_again_for_a_signature_that_the_policy_requires` in
crates/hearth-evidence/tests/evidence/sources.rs.
