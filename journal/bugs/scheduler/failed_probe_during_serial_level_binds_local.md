# A full disk for 45 s made a reproducible package local

**Found by.** An independent model-run check of the scheduler.

**Symptom.** One of three builders restarted with a full disk during the serial level. The planner abandoned the level after 30 s, although the serial runs agreed.

**Cause.** A builder offers no profile whose probe has failed, and the planner took that for a machine that can never run it.

**Fix.** An offer that loses a profile is remembered for a day, exactly as that of a machine that goes offline. A new planner counts a machine without any profile as one that it has not seen. No message changes.
If a needed machine loses a profile for good, the package now becomes local a day later. A new planner still misjudges a machine on which only the serial probe fails for a while.

**Tests.** The script, and `the_serial_level_waits_for_a_builder_whose_probes_fail_for_a_while`.
