# A mirror without its heads deleted the last copy of the log

Found by an independent model-run check of recoveries.
With every replica's disk lost, one start without `head` and `synced-head` deleted the intact leaves. 0.2.0 has it too.

**Cause.** The guard on the removal of leaves applied only after a check had failed, and without a head there was no check.

**Fix.** Leaves without a head count as damaged, so they stay until the log answers.

**Cost.** An interrupted first download starts again 1 s later. Without a head nothing proves that the log has these leaves, so any answer of the log suffices.

**Test.** The script, `leaves_without_a_head_are_kept` and `a_mirror_downloads_leaves_without_a_head_again_once_the_log_answers`.
