# One replica fails log audit

Found by an independent model-run test of the core.
One follower replayed a checkpoint, and `audit --log` reported lost history.

**Cause.** The audit took one replica's checkpoint for linearizable.

**Fix.** A majority attests that the checkpoint is current, and each page.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `replayed_and_forged_heads_and_checkpoints_are_not_returned` in crates/hearth-log/tests/replica/attestations.rs, and the script.
