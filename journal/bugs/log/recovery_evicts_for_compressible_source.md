# A recovery evicted everything for a compressible source

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
Beside a slow store, a recovery of 1 s took over 60 s. The eviction by recoveries caused it.

**Cause.** It evicted until the next blob fitted uncompressed.

**Fix.** After one round of evictions it tries that blob.

**Cost.** Each such blob can delay a recovery by 3 s.

**Test.** The script.
