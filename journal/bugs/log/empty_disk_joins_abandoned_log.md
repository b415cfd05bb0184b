# log/empty_disk_joins_abandoned_log

Found by an independent model-run test of the log. After an accepted loss, a wiped founder followed the abandoned replicas, and a healthy
founder stopped as forked.

**Cause, fix and cost** are those of [log/abandoned_replicas_adopt_new_epoch](abandoned_replicas_adopt_new_epoch.md). The wiped founder had the epoch from a probe.

**Test:** the script.
