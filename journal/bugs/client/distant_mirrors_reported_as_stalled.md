# Distant mirrors were reported as stalled

**Found by.** The measurement in ../three-sites.md.

**Symptom.** Two healthy mirrors 80 ms away had the failure `slow`, "stalled or was too slow". The text warning was gone
before 4ae497b, but `--json` still had it. The script passed four times and failed once under load.

**Cause.** A request that was abandoned for a faster source was recorded like one that had timed out.

**Fix.** It raises `slow_count` and demotes the source as before, but sets no `failure`.

**Cost.** A stalled source that is overtaken before its timeout shows only in `slow_count`.

**Test.** `reports_no_failure_for_a_source_that_is_overtaken_before_its_timeout` in
crates/hearth-transfer/tests/fetch.rs, and the script.
