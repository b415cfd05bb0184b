# A run that moved between keys was never overdue

**Found by** an independent model-run test of the scheduler.

**Symptom.** One operator of ten listed its runs alternately on two keys, and 50 of 100 packages stalled.

**Cause.** Each change of machine restarted the run's clock. Listing a run as completed under a new lease restarted its record timeout in the same way.

**Fix and cost.** Only a ticket restarts the clock, the completion time and the doubling of the timeout. A run that resumes after its machine was offline keeps its first timeout, so it is hedged sooner.

**Tests.** `a_run_that_moves_between_keys_becomes_overdue`, `a_run_that_is_completed_repeatedly_becomes_overdue`
