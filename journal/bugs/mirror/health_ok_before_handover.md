# A handover ended although the removed mirror had never answered

**Found** by an independent model-run test of the fixes to eviction. A removed mirror was paused for 70 s. Every listed one answered `/health` with 200, the operator stopped it, and its last copies were lost.

**Cause.** No answer counted as absence, and a lost output stops failing `/health` after a minute.

**Fix.** A handover ends only once each removed mirror has denied every blob that is missing, or after an hour. The table records its end, so a restart does not wait for a retired mirror. An unbounded wait was rejected: one lost output and one dead mirror would fail `/health` for good.

**Cost.** If a removed mirror is dead and a blob has no other source, `/health` fails for up to an hour. A removed mirror that is unreachable for longer is still given up.

**Test.** `a_handover_waits_for_a_removed_mirror_that_does_not_answer`. The script is tests/system/mirror/health_ok_before_handover.py.
