# A failover shrank one budget and renewed two others

**Found by** an independent model-run test of the scheduler.

**Symptom.** After a restart, a release of 207 packages had a budget of 3 instead of 20, and deferred a reproducible package for a day. The default budget, and that of superseded actions, started from zero.

**Cause.** The size of a release was the number of derivations that this planner had seen open. The spent part came from two package graphs for each release, which was too slow for the default budget and knew nothing of superseded actions.

**Fix and cost.** The size is the release's `added_count` in the log, which includes changed packages that another channel has built. The state lists each propagation with the releases that needed it, and a new planner reads the last day of that list. `TABLES_VERSION` is 5. After a failover, an action that was admitted for a release and finished after it was superseded counts toward the shared budget, which can delay other superseded actions by a day.

**Tests.** `a_restart_does_not_shrink_the_budget_of_a_large_release`, `a_restart_does_not_renew_the_default_budget`, `restarts_do_not_renew_the_budget_of_superseded_actions`
