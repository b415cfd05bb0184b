# A large write to `/dev/urandom` blocked

Found by an independent model-run test of the sandbox. A write of 1 MB never ended.

**Cause.** Nothing read the socket that stands for the device.

**Fix.** Version 3 drains a stream that is open for writing.

**Cost.** One thread per such stream.

**Tests.** `random_device_accepts_a_large_write`, and the script `sandbox/random_device_write_hangs` in tests/system.
