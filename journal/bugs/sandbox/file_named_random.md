# A read-only file named `random` opened as a random stream

Found by an independent model-run test of the sandbox. `cp -f` over such a file succeeded and changed nothing.

**Cause.** Every open that failed with EACCES was matched by its last path component.

**Fix.** Version 3 requires the path to resolve to character device 1:8 or 1:9. A link with another name therefore works too.

**Cost.** One stat per refused open.

**Tests.** `only_a_random_device_opens_as_a_random_stream`, and the script `sandbox/file_named_random` in tests/system.
