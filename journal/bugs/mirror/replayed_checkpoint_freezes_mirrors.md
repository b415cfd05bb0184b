# Replayed checkpoint freezes mirrors

Found by an independent model-run test of the core.
One follower kept serving an old checkpoint, and every mirror stayed with it.

**Cause.** The checkpoint was not compared with `min_size`.

**Fix.** A smaller checkpoint is a failed attempt. An idle mirror asks a random replica for the latest cosignatures.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `replayed_and_forged_heads_and_checkpoints_are_not_returned` in crates/hearth-log/tests/replica/attestations.rs, and the script.
