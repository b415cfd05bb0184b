# A recomputed deadline expired early in a predicate loop

Found by an independent model-run test of sandbox version 3. A wait until `time(NULL) + 3` timed out after 20 ms.

**Cause.** The clock moved to the deadline just after the program had computed it again. The next wait was translated anew, with a duration of 0.

**Fix.** The real time of a repeated deadline never moves back.

**Cost.** A loop with a fixed deadline and readings now usually waits twice its duration. A reading within the predicate loop can still show the deadline early: sandbox/fixed_deadline_never_expires.md says why the two loops cannot be told apart.

**Tests.** `recomputed_deadline_lasts_its_duration_in_a_predicate_loop`, and the script `sandbox/recomputed_deadline_expires_early`.
