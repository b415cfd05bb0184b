# Promote signs forged release

Found by an independent model-run test of the core.
One follower changed the root of a release in `/v1/state`, and `promote` signed it.

**Cause.** Nothing verified the releases or rosters of that response.

**Fix.** The client checks each release's signature, and a majority attests the hash of all heads.
[attestations.md](../../attestations.md) has the design and its cost.

**Test.** `replayed_and_forged_heads_and_checkpoints_are_not_returned` in crates/hearth-log/tests/replica/attestations.rs, and the script.
