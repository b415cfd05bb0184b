# An unused copy in `lib64` failed builds

Found by an independent model-run test of sandbox version 3, before its release. A tool with its own `lib64/libc.so.6` failed every dependent.

**Cause.** The check attributed a library to `lib64` by its name alone.

**Fix.** It does so only if the loader would not find the library in the root: in its default directories, the run path or `ld.so.cache`.

**Cost.** A program that links to a newer copy in `lib64` without a run path passes, if the root has a library of that name.

**Tests.** `library_of_the_root_is_not_attributed_to_lib64`, and the script `sandbox/unused_lib64_fails_build` in tests/system.
