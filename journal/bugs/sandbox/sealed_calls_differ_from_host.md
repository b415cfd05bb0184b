# Three calls of a sealed build differ from the host's (open)

**Found by** an independent model-run test of the sandbox, which ran one program on the host and sealed. No promise exempts them. No fix was attempted, for lack of time.

| Script in tests/system/log17 | Host | Sealed | Cause |
|---|---|---|---|
| getrandom_fails_on_partly_writable_buffer | A short count | EFAULT | The supervisor treats a partial copy as a failure. |
| random_device_rejects_pread_and_sendfile | The bytes | ESPIPE; EINVAL | The open device is a socket. docs/sealing.md says so, but does not name these calls. |
| process_memory_file_is_read_only | The write succeeds | EROFS | All of `/proc` is mounted read-only, in every profile, which protects the host from a builder that is root. |
