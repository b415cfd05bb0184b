# A recovery waited for evictions that it did not need

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
A recovery of 1 s took over 60 s beside a slow store. The eviction by recoveries caused it.

**Cause.** It evicted until every remaining blob fitted above the whole reserve, although a recovery may use most of that.

**Fix.** It copies what fits in its own share, and evicts only when the next blob does not.

**Test.** The script.
