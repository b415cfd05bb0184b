# A small release waited behind a rebuild of its channel

**Found by** an independent model-run test of the scheduler.

**Symptom.** One instant package took 52 s. It now takes under 1 s.

**Cause.** Only a flow within its share preempts, and the rebuild filled the channel's flow.

**Fix and cost.** Small releases have a flow of their own. Admission ranks a flow by the runs of its whole channel, but each of the two is guaranteed a share, so a channel with both kinds of release can have two.

**Tests.** `a_small_release_preempts_a_rebuild_of_its_own_channel`
