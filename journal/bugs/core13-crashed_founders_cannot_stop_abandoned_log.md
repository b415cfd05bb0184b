# core13/crashed_founders_cannot_stop_abandoned_log

Found by an independent model-run test of the log. The founders crashed just after an accepted loss, and a wiped one joined the abandoned replicas, which acknowledged appends without end.

**Cause.** An abandonment needed a later epoch in the summary, which has that of the unsynced index, although its saved statement proved the later one.

**Partial fix.** The statement suffices, so the abandoned replicas stop acknowledging appends.

**What remains.** No founder serves the log afterwards. By reading, the wiped founder holds the abandoned charter, and the others wait until the operator starts it with an empty directory.

**Test:** the script is the expected failure.
