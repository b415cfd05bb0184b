# An upload waited for the backlog of evictions

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
With disks at the reserve and a store that answers in 100 ms, a source of 4 MiB timed out. The eviction by uploads caused it.

**Cause.** The upload evicted before it tried its channel's allowance, and each eviction renewed its deadline.

**Fix.** Evictions have one deadline of 3 s, and uploads [start none](upload_chunks_wait_for_evictions.md).

**Test.** The script, and `a_slow_store_delays_a_request_for_space_by_one_timeout`.
