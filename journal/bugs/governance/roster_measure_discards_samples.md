# `roster measure` discards its samples

Found by an independent model-run check of the operators' tools.
An outage of the log at the end of a measurement made it exit 4, and lose 24 hours of samples.

**Cause.** The last request for the roster was not retried.

**Fix.** It retries for as long as the log is unavailable, with a warning each time.

**Test.** The script of this name.
