# A calibration loop did not end

**Found by.** An independent model-run check of the sandbox.

**Symptom.** A loop that doubles its work until the wall clock advances would have taken 70 minutes.

**Cause.** The real rate needed 33 readings besides the 30 s, and such a loop takes two for each doubling.

**Fix.** From version 5, four successive intervals that grow by a steady factor replace the 33 readings. A lower count was rejected: each program that reads the clock a few times during a long computation would then get real times, and stop being repeatable.

**Tests.** `sandbox/calibration_loop_hangs`, and `only_steadily_growing_rounds_get_the_real_rate_after_few_readings`.

**Cost, open.** A program whose phases really double for over 30 s gets real times too (`sandbox/doubling_phases_leak_real_time`, from an independent model-run test). Its calls equal those of a calibration loop. The fix stays, because the hang stops Perl's test suite on every builder.
