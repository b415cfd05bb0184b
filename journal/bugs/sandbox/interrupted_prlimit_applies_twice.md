# An interrupted prlimit applied twice

Found by an independent model-run check of [the emulated limits](../../thread-attributes.md).
Under `isolated` and an interval timer, 43 to 91 of 5,000 calls returned the new limit as the old one. The emulation caused it.

**Cause.** A signal discards the answer to a notification, even one that was sent. The kernel then restarts a call that has already taken effect.

**Fix.** The tracer keeps the result until the call's exit stop, and returns it instead of the restart. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` was rejected by reading: it needs Linux 5.19, and a caller of `PTRACE_TRACEME` must be interruptible while it waits.

**Cost.** A thread that the build itself traces has no exit stop here, and keeps the race.

**Test.** The script. It passes whenever the signals arrive, and fails without the fix because 5,000 calls meet hundreds of them.
