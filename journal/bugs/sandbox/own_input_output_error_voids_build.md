# A build's own EIO voided its run

Found by an independent model-run test of the sandbox, as a regression of [the detection of failed reads](failed_read_is_signed.md).

**Cause.** Linux returns EIO from `execve` if an ELF interpreter's name or header is truncated. And the tracer resolved `/dev/stdin` to its own descriptor, so it did not find a hung-up terminal.

**Fix.** The tracer reads the program's headers, and takes no open under `/proc` or `/dev`, except `/dev/shm`, for a disk error.

**Cost.** A disk error in an open through `/proc/self/fd` is missed.

**Test.** The script `sandbox/own_input_output_error_voids_build`.
