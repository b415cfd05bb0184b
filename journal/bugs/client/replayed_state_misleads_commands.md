# Replayed state misleads commands

Found by an independent model-run test of the known bugs.
A replayed `/v1/state` made `status` show an old release, `publish` print "Unchanged" and `promote` publish a superseded release.

**Cause.** The response had no signature and no nonce.

**Fix.** A majority attests, with a nonce, that no later release preceded the call.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `replayed_and_forged_heads_and_checkpoints_are_not_returned` in crates/hearth-log/tests/replica/attestations.rs, and the script.
