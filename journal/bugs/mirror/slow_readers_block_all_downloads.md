# Slow readers block all downloads

**Found** by an independent model-run check of a crowd of installs. Beside 4,200 slow readers of a large blob, an install of 1 kB got only 429.

**Cause.** All responses shared one memory budget.

**Fix.** Streamed responses leave an eighth of it. See [Slow sources](../../slow-sources.md).

**Cost.** A mirror has an eighth fewer readers of large blobs. Slow readers can still keep out other readers of large blobs.

**Test.** tests/system/mirror/slow_readers_block_all_downloads.py, and in CI `streamed_responses_leave_memory_for_small_ones`.
