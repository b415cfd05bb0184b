# A random device rejected `pread` and `sendfile`

**Found by.** An independent model-run check of the sandbox.

**Symptom.** They failed with ESPIPE and EINVAL.

**Cause.** The supervisor substitutes a socket for the device.

**Fix.** From version 5, the stub repeats a call with such an error as a trapped one. For a random stream, the supervisor runs `read` or `readv` instead of a positioned read, and a `write` of up to 256 bytes from the stack instead of `sendfile`.

**Tests.** `sandbox/random_device_rejects_pread_and_sendfile`, and `random_calls_and_removal_of_the_vdso_work_as_on_linux`.

The first fix discarded bytes at each EAGAIN, so Go's `io.CopyN` differed between builds (`sandbox/random_sendfile_depends_on_reader`, from an independent model-run test). A non-blocking output gets EINVAL again, after which programs use `read`.
