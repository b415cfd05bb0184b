# A copied directory hid a failed writeback

**Found** by an independent model-run check of mirrors. After its directory was copied to a disk that failed the writeback, a mirror was healthy, and its blobs were damaged after a remount.

**Cause.** It hashed each changed file in the page cache, and then synced it. Linux reports a failed writeback once and marks the pages clean, so the second attempt passed.

**Fix.** It syncs the file, drops its cached pages, and then hashes it.

**Cost.** The first start after a copy reads every file from the disk, also those that were still cached.

**Test:** `mirror/copied_directory_hides_failed_writeback`.
