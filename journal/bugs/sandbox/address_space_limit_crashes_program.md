# A sealed program lost 32 MiB of its `ulimit -v`

**Found by.** An independent model-run check of the sandbox.

**Symptom.** `cat` died of SIGSEGV under any limit below about 35 MB.

**Cause.** The stub's shared segment counts toward `RLIMIT_AS`.

**Fix.** From version 5, the limit is one of the emulated [thread attributes](../../thread-attributes.md), and the real one is larger by the stub's regions.

**Tests.** `sandbox/address_space_limit_crashes_program`, and `limit_of_the_address_space_is_enforced_without_the_stub`.
