# A repeated `writev` overwrote memory

Found by an independent model-run test of sandbox version 3, before its release. A coroutine with a 16 KiB stack lost data below that stack, and the build succeeded.

**Cause.** The tracer copied the remaining vector, up to 16 KiB, below the stack pointer.

**Fix.** A repetition changes only registers. It finishes a partly written buffer with `write`, and then passes the rest of the program's own vector.

**Cost.** One more call for each interruption.

**Tests.** `repeated_writev_changes_no_memory`, and the script `sandbox/restarted_writev_corrupts_memory` in tests/system.
