# The part of a small release beyond its share waited behind a rebuild

**Found by.** An independent model-run check of the scheduler.

**Symptom.** On 48 slots, most of 32 instant packages waited for the 50 s builds of a rebuild.

**Cause.** Whether a job was within its share was decided once, at its admission.

**Fix.** A small release's queued job is promoted while its flow holds less than its share of the slots. That alone finished only 16 of the 32: the preempted runs took the freed slots at once, and a second attempt is protected. So while a small release needs more than its share, its victims wait for their interval, at most 30 s.

The first version did both beside a stream of such releases too. With 32 packages a second on six slots, a rebuild then finished 15 packages instead of 51 (78 alone). So both need a share of at least a quorum, and a promoted run preempts, or a victim waits, only while no other release has recently preempted in that pool. That gives 49. The second of two such releases in quick succession can still wait for slots (expected failure `a_second_small_release_beyond_its_share_waits_behind_no_rebuild`).

Queueing all of its runs ahead of the rebuild was rejected: 32 long builds would then take every slot of a small fleet.

**Tests.** The script, `a_small_release_beyond_its_share_waits_behind_no_rebuild` and `a_rebuild_keeps_its_share_beside_small_releases_that_exceed_theirs`.
