# log/transient_read_error_truncates_log

Found by an independent model-run test of the log. One EIO at the start of three replicas moved their intact
segments to `damaged/`, and the log waited for an operator.

**Cause.** The scan took one failed read for a bad sector.

**Fix.** It retries three times over 3 s. For a longer outage, see
[storage_outage_truncates_log](storage_outage_truncates_log.md), also for the cost.

**Test:** the script, which CI requires.
