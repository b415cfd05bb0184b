# Cancelled leases kept runs queued

**Found by** an independent model-run test of the scheduler.

**Symptom.** One operator kept listing cancelled leases, and 8 of 30 packages stayed queued.

**Cause.** The dispatcher counted those slots as busy and the planner as idle. A queued run had no timeout.

**Fix and cost.** A run fails once its pool has had an idle slot and started nothing for 5 s plus four times its work. Reporting the cancelled leases to the planner would have covered only this way of holding a queue. Such an operator can still delay a run by that timeout.

**Tests.** `a_run_that_stays_queued_behind_cancelled_leases_is_reassigned`
