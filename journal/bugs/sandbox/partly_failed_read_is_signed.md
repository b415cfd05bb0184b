# A disk error without an error number voided no run

Found by an independent model-run test of the sandbox. With one corrupt page on Btrfs, a `read` was short, a `write` from a mapping returned EFAULT, and a mapping of a removed file raised SIGBUS. Each build had an output.

**Cause.** The sandbox looked only for three error numbers, and for a SIGBUS in a file whose size it could read.

**Fix.**

- After a short read that ends at a sector boundary before the end of a regular file, the tracer reads the remainder for the thread, and voids the run if that fails. Voiding at once was rejected, because a file that grows gives the same picture. A probe of one byte would miss a transient error. A short copy between files is continued too.
- EFAULT from a read or write voids the run if all of its buffers are mapped with the right permission and within their files. For other calls, the tracer probes the pages behind the arguments.
- A short write to a regular file voids the run, unless a buffer, a seal or `RLIMIT_FSIZE` of the build explains it.
- The size of a removed and closed file is unknown, since `/proc/PID/map_files` needs a capability on the host. The tracer touches the page itself: beyond the end, that fails and reads nothing from the disk.

**Cost.** In a sealed build, one `lseek` after each short read, and a `getsockopt` if that fails. A process with its own seccomp filter might be killed for those calls, so all of its reads and writes stop instead. The stub grew, so trampolines now also use the vDSO's second page. A kernel without I/O accounting voids a run for every SIGBUS in a removed and closed file. [One case stays open](open_sandbox_bugs.md).

**Tests.** The scripts `sandbox/partly_failed_read_is_signed` and `sandbox/partly_failed_transfer_is_signed`. `short_counts_and_faults_that_the_build_causes_are_part_of_its_result` and `short_read_passes_the_programs_own_seccomp_filter` guard against regressions. No test injects a transient error.

**Measured.** With all fixes, `examples/prepare.sh full` took 995 s, with 2,143 s of processor time, against 963 s and 2,108 s for 4ae497b. That is one run of each, at the same time on a busy machine, with `-j3` and `cpu_count = 1`.
