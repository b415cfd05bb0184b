# A file time before 1902 depended on the builder's file system

**Found by.** An independent model-run check of the sandbox.

**Symptom.** A file dated 1900 read back as 1901-12-13 on ext4.

**Cause.** The time was stored as it was, and the file system clamped it. XFS without `bigtime` does the same after 2038.

**Fix.** From version 5, a time outside 32-bit seconds is stored as a token of the file clock.

**Tests.** `sandbox/old_file_time_depends_on_file_system`, and `distant_file_times_read_back`.
