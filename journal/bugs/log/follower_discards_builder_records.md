# Follower discards builder records

Found by an independent model-run test of the core.
One follower acknowledged records and discarded them, and nothing was built.

**Cause.** A receipt carried no proof, and a success made its replica the preferred one.

**Fix.** A majority attests each receipt. A replica whose receipt fails is avoided for 30 s.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `an_append_is_logged_whatever_the_first_replica_answers` in crates/hearth-log/tests/replica/attestations.rs, and the script.
