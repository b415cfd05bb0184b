# The log counted local builds by `out` alone

**Found by** a model-run reading of the scheduler.

**Symptom.** A report that asked no mirror counted a package with a local `doc` as installable.

**Cause.** The channel's counter followed the derivation's status, which is that of `out`.

**Fix and cost.** It counts a final derivation with any output that needs a local build. It shares the new `TABLES_VERSION` with scheduler/restart_shrinks_budget.md.

**Tests.** `incremental_status_equals_recomputed_status_across_restarts`, whose model now counts every output. It failed at seed 0 before the fix.
