# `--wait` never ended for an unbuildable package

- **Found by:** an independent model-run test of the scheduler.
- **Symptom:** `publish --wait --strict` waited for ever for a recipe that declared 900 GiB of memory.
- **Cause:** The wait ended only on the log's counts, and only the planner knows what is unbuildable.
- **Fix:** It ends once nothing else has been building for 60 s and a new report agrees. The exit status is 3 also without `--strict`, because 0 says that every package has a result. A script that waits for a larger machine has to repeat the command.
- **Test:** `wait_ends_once_the_rest_has_stayed_unbuildable` in `crates/hearth/src/release_status.rs` for the timer, and the script for the command.
