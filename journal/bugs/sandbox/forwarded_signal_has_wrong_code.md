# `sigtimedwait` returned the internal `si_code`

Found by an independent model-run test of the sandbox, as a regression of 7c7f289.

**Cause.** The code was restored only at a delivery stop.

**Fix.** `restore_signal_code` also runs at the exit of `rt_sigtimedwait` and of a `read` of a `signalfd`.

**Cost.** The `signalfd` case is untested, and the kernel still selects the record's other fields by the internal code.

**Test.** `tests/system/sandbox/forwarded_signal_has_wrong_code.sh`.
