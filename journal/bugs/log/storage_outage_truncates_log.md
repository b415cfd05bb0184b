# log/storage_outage_truncates_log

Found by an independent model-run test of the log. EIO for over 3 s at the start of three replicas moved their
intact segments to `damaged/`, and the log waited for an operator.

**Cause.** The scan took repeated EIO for a bad sector. No timeout distinguishes that from an outage.

**Fix.** A failed read ends the start and changes nothing, as in 4ae497b, except in the last segment after the
committed position. log/restart_after_failed_flush_loses_entries needs that exception. An outage that begins while
the scan reads exactly that tail still counts as damage.

**Cost.** A replica with a bad sector among its committed entries needs an operator.

**Test:** the script, which CI requires.
