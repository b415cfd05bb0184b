# A failover during a reboot made a package local

**Found by** an independent model-run test of the scheduler.

**Symptom.** An operator stayed online with a small machine while its capable one rebooted. A planner that started meanwhile abandoned the serial level, and a reproducible package became `Local`.

**Cause.** Only the earlier planner's memory held the offer of the machine that had left.

**Fix and cost.** For a day after a takeover, each delegated, unrevoked key that has not polled counts as a capable machine. An unused key therefore delays such an abandonment by a day from the latest takeover, until it is revoked. Saving the offers with the estimates was rejected: that file is safe to delete, and up to 5 s old.

**Tests.** `a_new_planner_waits_a_day_for_a_builder_that_it_has_not_seen`, and tests/system/scheduler/failover_during_reboot_binds_local.sh.
