# First replica 429 blocks appends

Found by an independent model-run test of other systems' bug reports.
A 429 at the first replica's URL failed every append of a command.

**Cause.** The client took any 429 for that of the leader, and stayed.

**Fix.** After the backoff it asks the next replica, which names the leader. Under overload that costs one more request for each retry.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `an_append_is_logged_whatever_the_first_replica_answers` in crates/hearth-log/tests/replica/attestations.rs, and the script.
