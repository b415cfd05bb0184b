# Overloaded mirrors listed accepted outputs as lost

**Found** by an independent model-run test under overload. The planner requested rebuilds of outputs that builders held.

**Cause.** A refused upload left no trace.

**Fix.** While a mirror refuses uploads, it delays the report of a loss for up to a minute.

**Cost.** A real loss is reported up to a minute later.

**Test.** `refused_uploads_delay_the_report_of_a_loss`. The script is tests/system/mirror/overloaded_mirror_reports_false_loss.py.

**Later.** The script still fails with 4ae497b. It has passed since queries have their own threads, which removed its trigger and not the cause: a mirror that refused
an output's uploads for over a minute, or every 10 s, still listed it. Each such refusal now delays that output's report by another minute, as
`an_output_is_not_lost_for_as_long_as_its_upload_is_refused` shows.

[Another entry](output_of_silent_mirrors_shows_as_lost.md) covers holders that are silent or answer 429.
