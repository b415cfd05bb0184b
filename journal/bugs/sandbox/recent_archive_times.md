# Extracted file times depended on the real time of day

Found by an independent model-run test of the sandbox. A file from a pax archive younger than one hour showed the epoch, and its archived time later.

**Cause.** Any fractional time from the last real hour was taken for one of the kernel's stamps.

**Fix.** In version 3 the kernel's stamps start at the creation of `/build`. That alone would leave archives from a clock that is ahead. So a later explicit time is stored as a token from just before the build, which the stub maps back exactly. Tokens share the table of 2,097,152 steps, and a run that fills it with them is void.

**Cost.** None.

**Tests.** `archived_times_near_the_real_time_are_kept`, and the script `sandbox/recent_archive_times` in tests/system.
