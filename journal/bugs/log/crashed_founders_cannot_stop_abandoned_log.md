# log/crashed_founders_cannot_stop_abandoned_log

Found by an independent model-run test of the log. The founders crashed just after an accepted loss, and a wiped one joined the abandoned replicas, which acknowledged appends without end.

**Cause.** An abandonment needed a later epoch in the summary, which has that of the unsynced index, although its saved statement proved the later one.

Once the statement sufficed, the wiped founder stopped as forked too. The other founders had crashed, so they waited for its answer, and the log stayed down.

**Fix.** A member of the resumed log no longer stops. When a member of its Raft log has stated a later epoch, it takes the keys and URLs of the summary's
charter, probes those replicas, and recovers from them. Its abandoned segments are archived.

**Considered.** Emptying its data directory: it could then join the abandoned replicas again. Saving the statement's epoch at once: a probe already does.

**Cost.** In that state a replica accepts the keys of a verified chain that does not extend its own amendments, as one with an empty disk does.

**Test:** the script.
