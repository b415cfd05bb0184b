# Subscribers and reference operators skipped builds

**Found by** an independent model-run test of the scheduler.

**Symptom.** A reference operator that was offline during a dispute, or was named later, never built it. A subscriber skipped kept releases, and actions that were accepted while its only capable machine was down.

**Cause.** The duties were copied from events into jobs, and were dropped with them.

**Fix and cost.** Both are now derived from the channel's live releases, and a derivation without the operator's vote is scanned again when a machine joins and every hour. Each failover or return of such an operator reads those releases, at 20 packages per millisecond on average, and the planner answers no poll during one read. A reference operator builds the disputes of every live release of the channel, also of those that do not name it.

**Tests.** crates/hearth-planner/tests/scenarios/duties.rs, tests/system/scheduler/{reference_operator_*,subscriber_*} and tests/system/history/{reference_operator_skipped,subscriber_skips_kept_release}.
