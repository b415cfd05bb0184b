# An edit of a large sparse file stalled a parallel build

**Found by.** An independent model-run check of the sandbox.

**Symptom.** `dd conv=notrunc` into a 64 GiB image took minutes, so its `timeout` failed the build.

**Cause.** The supervisor's only thread hashed the file before and after the edit, to see whether the content had changed.

**Fix.** From version 5, it reads no file above 32 MiB, and compares the inode and the real modification time instead. Skipping holes was rejected, because a dense file stalls the build too.

**Cost.** Rewriting such a file with equal content advances the file clock by 1 s.

**Tests.** `sandbox/sparse_file_edit_stalls_build`, and `parallel_job_edits_a_huge_file_without_a_stall`.
