# Large fills block a cache's small ones

**Found** by an independent model-run check of mirrors. An install of 1 kB was refused after two minutes.

**Cause.** One first-in, first-out semaphore held the space for all downloads.

**Fix.** Small downloads have their own space and slots. See [Slow sources](../../slow-sources.md).

**Cost.** A cache stores 1/64 of `max_bytes` less.

**Test.** tests/system/mirror/large_fills_block_cache.py, and in CI `a_small_fill_does_not_wait_behind_large_ones`.
