# Runs that were queued at a paused builder stopped a channel

**Found by.** An independent model-run check of the scheduler.

**Symptom.** With one of three large machines paused, 100 packages that needed it filled the queues, and no other package of the channel was admitted.

**Cause.** A machine that accepted no runs stayed in its operator's pool, priced as free in 30 s. Its queued runs had no timeout, and counted toward the limit of the queues.

**Fix.** A machine that has accepted no runs for 30 s leaves its pool, as an offline one does, so its queue is withdrawn. It still counts as capable: its absence makes no package `unbuildable` or local, and no failure of a local input final.

It does not leave at once, because a builder also refuses runs while its uploads are behind. Skipping an operator costs further builds, which would add to that overload. So a pause can still delay a release by 30 s. A report costs one more comparison, and only a selection without a quorum scans the machines.

**Tests.** The script, and `runs_that_need_a_paused_machine_block_no_admission`.
