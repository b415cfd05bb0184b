# Follower forges append receipts

Found by an independent model-run test of the core.
One follower forged receipts. `yank` and `publish` exited 0, and nothing was logged.

**Cause.** A receipt carried no proof, and any replica could give one.

**Fix.** A majority attests each receipt, and the leadership of whoever rejects an entry.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `an_append_is_logged_whatever_the_first_replica_answers` in crates/hearth-log/tests/replica/attestations.rs, and the script.
