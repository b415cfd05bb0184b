# An inconclusive named output was in no report

- **Found by:** an independent model-run test of the scheduler.
- **Symptom:** `status` counted a blocked package without a blocker, and `disputes` listed nothing.
- **Cause:** A bound `out` replaced the statuses `Inconclusive` and `Failed` too.
- **Fix:** As for [the wait](wait_ignores_named_outputs.md). `--strict` fails for such a package.
- **Test:** `inconclusive_named_output_is_a_blocker` in `crates/hearth-api/tests/release_reports.rs`.
