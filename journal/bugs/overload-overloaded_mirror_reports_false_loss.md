# Overloaded mirrors listed accepted outputs as lost

**Found** by an independent model-run test under overload. The planner requested rebuilds of outputs that builders held.

**Cause.** A refused upload left no trace.

**Fix.** While a mirror refuses uploads, it delays the report of a loss for up to a minute.

**Cost.** A real loss is reported up to a minute later. A longer overload still causes a false report.

**Test.** `refused_uploads_delay_the_report_of_a_loss`. The script is tests/bugs/overload/overloaded_mirror_reports_false_loss.py.
