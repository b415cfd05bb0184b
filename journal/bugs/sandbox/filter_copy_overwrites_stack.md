# The copy of a seccomp filter overwrote the program's variables

**Found by.** An independent model-run test of the sandbox.

**Symptom.** A coroutine whose stack is a local array of `main` installed a long filter, and 700 bytes of other variables changed.

**Cause.** 018b15ce wrote the extended copy below the stack pointer, and assumed that this part of the initial stack is unused.

**Fix.** The supervisor saves those bytes and restores them at the call's exit. It extends a filter only in a single-threaded process, where no other thread can access them meanwhile.

**Cost.** A filter that the main thread installs beside other threads sees the stub's calls again, as in the released versions.

**Test.** `own_filter_preserves_the_data_below_a_coroutine_stack`.
