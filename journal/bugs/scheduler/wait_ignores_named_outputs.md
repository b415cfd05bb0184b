# `--wait` and `promote` ignored every output but `out`

- **Found by:** an independent model-run test of the scheduler.
- **Symptom:** `publish --wait --strict` and `promote` succeeded during the serial round of `library:dev`, which stable's users then could not install.
- **Cause:** A derivation's stored status is `Installable` once `out` is bound, and every report read it.
- **Fix:** A release's view gives a partly bound package the status of its action, and `promote` compares each output. Stored rows do not change. A wait also lasts for the serial rounds of other outputs. The report on one package stays about `out`: calling it `building` after an install has accepted it would break P3.
- **Test:** `release_is_not_settled_while_a_named_output_is_built` and `regressions_compare_each_output` in `crates/hearth-api/tests/release_reports.rs`.
