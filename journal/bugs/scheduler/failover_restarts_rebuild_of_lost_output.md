# A handover restarted the rebuild of a lost output

**Found by.** An independent model-run check of the scheduler.

**Symptom.** A new planner cancelled three rebuilds, and started them again a second later.

**Cause.** It had no job for them before it had read the mirrors' lists, and cancels a run that has none.

**Fix.** It cancels no such run until it has read the lists, or for 10 s.

**Tests.** The script, and `a_failover_restarts_no_rebuild_of_a_lost_output`.
