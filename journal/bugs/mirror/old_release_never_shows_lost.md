# A lost output of a superseded release never showed as `lost`

- **Found by:** an independent model-run test of the known issues.
- **Symptom:** `status --release 2` had no lost package after 88 rebuilds with other bytes.
- **Cause:** Producers were looked up in the index of members, which only the latest release has.
- **Fix:** For another release the planner reads the producers' build graphs from its trie.
- **Test:** `any_lost_output_is_reported_in_any_release` in `crates/hearth-api/tests/release_reports.rs`.
