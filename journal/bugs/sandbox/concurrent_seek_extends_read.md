# A concurrent seek made a read return a file twice

Found by an independent model-run test of the sandbox, as a regression of [the completion of short reads](partly_failed_read_is_signed.md).

**Cause.** The tracer continued from the file's position, which another thread had moved.

**Fix.** It continues only if the bytes before that position are those that the call has read. Otherwise it only probes for a disk error.

**Cost.** The data of such a short read is read once more.

**Test.** The script `sandbox/concurrent_seek_extends_read`.
