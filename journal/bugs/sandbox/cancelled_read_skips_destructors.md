# A cancelled thread skipped its destructors

Found by an independent model-run test of the sandbox, as a regression of [the detection of failed reads](failed_read_is_signed.md). A static `write` had the same bug before.

**Cause.** The trampolines and the stub's prologue and epilogue have no unwind data, and a trapped call receives its pending signals at the first instruction of the prologue.

**Fix.** Before it delivers SIGCANCEL, the supervisor moves such a thread back to the program's own call, or to its end. It leaves other signals alone, because frequent ones could keep a trapped call from ever running.

**Cost.** None known.

**Test.** The script `sandbox/cancelled_read_skips_destructors`.
