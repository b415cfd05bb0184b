# A repeated deadline expired early

Found by an independent model-run test of the sandbox. A wait until `time(NULL) + 3` timed out after 0.2 s.

**Cause.** The supervisor kept the real deadline of the first wait with an equal logical one.

**Fix.** Version 3 translates a deadline of whole milliseconds again if the logical clock has moved. A finer deadline cannot be recomputed equal, so a loop that keeps one still expires on time.

**Cost.** A fixed whole-millisecond deadline with frequent wakeups and clock reads did not expire in any useful time. sandbox/fixed_deadline_never_expires.md has the correction.

**Tests.** `recomputed_deadline_lasts_its_duration`, and the script `sandbox/repeated_deadline_expires_early` in tests/system.
