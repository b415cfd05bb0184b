# A small `getdents64` buffer ended a listing

Found by an independent model-run test. A program saw 3 of 5 entries.

**Cause.** The supervisor returned 0 if no entry fitted.

**Fix.** Version 3 returns EINVAL, as Linux does.

**Cost.** None.

**Tests.** `directory_buffer_below_one_entry_is_an_error`, and the script `sandbox/small_directory_buffer_ends_listing` in tests/system.
