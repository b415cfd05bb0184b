# An edit of a large sparse file stalled a parallel build

**Found by.** An independent model-run check of the sandbox.

**Symptom.** `dd conv=notrunc` into a 64 GiB image took minutes, so its `timeout` failed the build.

**Cause.** The supervisor's only thread hashed the file before and after the edit, to see whether the content had changed.

**Fix.** The hash skips holes with `SEEK_DATA`, and omits blocks of zeros, so it distinguishes the same contents as before, in every version. A dense file is still read whole.

**Failed attempt.** Above 32 MiB, the real modification time stood for the content. An independent model-run test showed that `ranlib` then moved other jobs' seconds (`sandbox/large_ranlib_changes_parallel_times`), and that tmpfs misses a write through a mapping (`sandbox/large_mapped_edit_depends_on_file_system`).

**Tests.** `sandbox/sparse_file_edit_stalls_build`, and `parallel_job_edits_a_huge_file_without_a_stall`.
