# A program that unmapped its vDSO crashed

**Found by.** An independent model-run check of the sandbox.

**Symptom.** Its next file call died of SIGSEGV. Valgrind unmaps the vDSO at its start.

**Cause.** The stub and its trampolines are in that mapping.

**Fix.** From version 5, the filter traps each `munmap` of the vDSO's length, and the supervisor answers one at its address without running it. Trapping every `munmap` would add a stop to each program's start. A larger range that includes the vDSO still removes the stub. `valgrind --tool=none ls` now runs sealed.

**Tests.** `sandbox/unmapped_vdso_crashes_program`, and `random_calls_and_removal_of_the_vdso_work_as_on_linux`.
