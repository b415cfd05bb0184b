# A non-blocking random device read short

Found by an independent model-run test of Go programs in the sandbox. Reads of 1 MiB returned varying counts.

**Cause.** The device is a socket. Go sets `O_NONBLOCK`, so a read returned what the supervisor had written so far.

**Fix.** In version 3, `F_SETFL` with that flag and `FIONBIO` stop, and have no effect on a socket whose peer is the supervisor.

**Cost.** One stop for each such call. `F_GETFL` does not show the flag.

**Tests.** `sealing::differential`, and the script `sandbox/go_random_device_short_read`.
