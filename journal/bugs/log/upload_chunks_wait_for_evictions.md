# Each chunk of an upload waited for evictions

Found by an independent model-run check of [the offloading](../../log-small-disks.md).
A source of 64 MiB that fitted was not published after 120 s. The eviction by uploads caused it.

**Cause.** Each chunk asked for the space of the whole blob, and waited 3 s for it.

**Fix.** Uploads evict nothing any more. That was its second regression, and both need only ordinary use, unlike [the bug that it fixed](offloaded_reads_block_uploads.md).

**Test.** The script.
