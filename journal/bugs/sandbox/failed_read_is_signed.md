# A failed read voided no run

Found by a model-run review of the sandbox. With a corrupt file on Btrfs, `cat`, `execve` and a mapping failed, `cksum` 9.1 exited with 0, and each build had an output.

**Cause.** The kernel counts failed writebacks, but no failed reads. The sandbox saw no result of a read, and took SIGBUS for a fault only on a full disk.

**Fix.** EIO, EUCLEAN and EBADMSG from a file call void the run, unless it uses a terminal or procfs. In a sealed build, reads, `execve` and the common path calls now pass through the stub, which tests the result. glibc's `read` has no 5-byte instruction next to its `syscall`, so the trampoline repeats the code from an earlier one. A SIGBUS within the size of the mapped file voids the run, and so does a failed listing in the supervisor. Reading the files again afterwards was rejected: the error can be transient, and the file removed.

**Cost.** One stop for each read at a site that cannot be patched: once for each shared library, and every read under musl. ../cost-of-fixes.md has the total. A failed call in a sealed build of version 2 voids nothing. [A later fix](partly_failed_read_is_signed.md) covers short counts, EFAULT and removed files.

**Tests.** `failed_read_or_lookup_voids_the_run`, `input_output_errors_that_the_build_causes_are_part_of_its_result`, and the script `sandbox/failed_read_is_signed`.
