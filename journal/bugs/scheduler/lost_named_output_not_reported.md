# A lost named output was never reported

- **Found by:** an independent model-run test of the scheduler, and one of the mirrors (`lost_named_output_hangs_wait`).
- **Symptom:** A dependent stayed "accepted but not served by a mirror", and `status --wait` never ended.
- **Cause:** The planner's report looked up only the blob of `out`, and a mirror counted only `out` as unserved.
- **Fix:** Both cover every output in the report on a release.
- **Test:** `any_lost_output_is_reported_in_any_release` in `crates/hearth-api/tests/release_reports.rs`.
