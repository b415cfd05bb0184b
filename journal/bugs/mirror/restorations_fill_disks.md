# Installs of old releases filled every mirror's disk

**Found** by an independent model-run test of the mirrors. After 24 such installs no mirror followed the log.

**Cause.** Each restored output was protected for an hour, without a limit in bytes.

**Fix.** The protection ends while less than twice the reserve `min_free_bytes` is free, or a required blob does not fit. A share of `max_bound_bytes` was rejected as the limit: with a small budget on a large disk, no old closure could be installed.

**Cost.** On a nearly full disk, a restored output can be evicted before its reader has it.

**Test.** CI requires tests/system/mirror/restorations_fill_disks.py.
