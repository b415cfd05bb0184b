# An abandoned checkpoint made healthy replicas rebuild their indexes

Found when tests/system/log/paused_replica_returns_after_data_loss.py failed once: a healthy replica answered 503 during a replay.

**Cause.** After an accepted loss, the returning replica sent a checkpoint of the abandoned history. A majority had signed it, so a receiver took its own index for corrupt.

**Fix.** A replica adopts no checkpoint from a replica that is declared lost.

**Cost.** None. It refuses that replica's appends too.

**Test:** that script, which now also fails on a rebuild.
