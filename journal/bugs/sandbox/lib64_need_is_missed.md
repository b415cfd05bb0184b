# A build-only library in `lib64` passed the check of needs

Found by an independent model-run test. The installed program could not start.

**Cause.** The check listed only `lib`.

**Fix.** Version 3 also lists `lib64`.

**Cost.** Such recipes fail.

**Tests.** `output_that_needs_a_build_only_library_in_lib64_fails`, and the script `sandbox/lib64_need_is_missed` in tests/system.
