# A paused fleet showed as too few operators beside active runs

**Found by.** An independent model-run check of the scheduler's and the builder's fixes.

**Symptom.** 30 s after every builder was paused, `status` said that too few operators are available, and `watch` reported a failure, while the build finished.

**Cause.** `classify_job` took a platform without slots for one without machines, and since 17d4bc23 a paused machine has no slots.

**Fix.** That shortcut applies only to a job without a running run, and only while fewer operators than the threshold have a paused machine.

**Tests.** The script, and `a_paused_fleet_lacks_no_operators_until_they_leave`.
