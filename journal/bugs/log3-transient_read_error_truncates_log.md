# log3/transient_read_error_truncates_log

Found by an independent model-run test of the log. One EIO at the start of three replicas moved their intact
segments to `damaged/`, and the log waited for an operator.

**Cause.** The scan took one failed read for a bad sector.

**Fix.** It retries three times over 3 s. An outage of the storage that lasts longer still counts as damage.

**Cost.** A start with a bad sector takes 3 s longer.

**Test:** the script, which CI requires.
