# The dashboard showed the previous rebuild's chart

- **Found by:** an independent model-run test of the dashboard in a browser.
- **Symptom:** After a very short rebuild, the end time and the chart were the previous one's.
- **Cause:** A rebuild between two samples left the counts equal, and only a change of them cleared the timeline.
- **Fix:** A new release clears a settled timeline too.
- **Test:** `rebuild_between_two_samples_clears_the_previous_timeline` in `crates/hearth-dashboard/src/timeline.rs`.
