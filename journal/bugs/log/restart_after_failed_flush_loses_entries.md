# log/restart_after_failed_flush_loses_entries

Found by an independent model-run test of power losses and disk faults. After a failed flush at start, later
acknowledged entries were lost with a hole in the segment.

**Cause.** The next start scanned cached pages that the disk lacked.

**Fix.** A start syncs the last segment and drops its pages before the scan. With only that, the scan met EIO and every
start failed. An unreadable sector is therefore damage, and the readable prefix moves to a new file.

**Cost:** a start reads the last segment from the disk.

**Test:** the script, which CI requires.
