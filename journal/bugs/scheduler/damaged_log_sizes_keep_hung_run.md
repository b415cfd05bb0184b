# One flipped bit kept a hung run for good

**Found by.** Seed 2758 of the simulation, and an independent model-run check of the scheduler.

**Symptom.** After a restart, the planner took a package's build time for 139 years, and never restarted a hung run that the quorum needed.

**Cause.** `log-sizes.v1`, which dates the log's entries, had no checksum.

**Fix.** The file ends with one, and a damaged file gives no samples. A file of an earlier release is read without one, and is rewritten within 10 s.

**Tests.** The script, and `a_file_with_a_flipped_bit_gives_no_samples`.
