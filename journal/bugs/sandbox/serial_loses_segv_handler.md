# `serial` lost a SIGSEGV handler

Found by an independent model-run test of the sandbox. A program crashed after `rdtsc` with all signals blocked.

**Cause.** The instruction faults, and the kernel resets and unblocks a blocked SIGSEGV before the tracer sees it.

**Fix.** In version 3 the supervisor holds that bit of the mask. It puts the bit into the kernel during `rt_sigprocmask`, into each handler's context, and back for a real fault. Rejected without a trial: installing the handler again afterwards, since another thread can fault in between.

**Cost.** `serial` stops twice for each `rt_sigprocmask` and `rt_sigreturn`: 300 short processes took 2.5 s instead of 1.8 s on a loaded machine. An ignored SIGSEGV still becomes the default action.

**Tests.** The script `sandbox/serial_loses_segv_handler` in tests/system, and `emulated_instruction_keeps_a_blocked_fault_handler`.
