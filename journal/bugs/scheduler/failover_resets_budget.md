# Each failover started a configured budget again

**Found by** an independent model-run test of the scheduler.

**Symptom.** After a restart, a release propagated differences to a whole further budget of actions.

**Cause.** The accounts were only in the planner's memory, and inherited escalated actions were not charged.

**Fix and cost.** A new planner counts the release's propagated and scheduled actions in the log. Entries have no times, so each node samples the log's size every minute. Without that, daily restarts would stop a release for good. A deferred action can wait for two days if a failover comes late in the first. With a configured budget, a takeover reads two package graphs for each open release. Copying the accounts with the estimates was rejected, because the copy is up to 5 s old. The budget that superseded actions share still started again; see scheduler/restart_shrinks_budget.md.

**Tests.** `a_configured_budget_holds_whenever_the_scheduler_restarts`, `entries_expire_one_period_after_their_sample_across_restarts`
