#!/bin/bash
# Promises: S6, S15 (the budget is a tenth of a release's changed packages, or `min_propagation_budget` if more).
# Trigger: `min_propagation_budget = 3`, and a release of 207 packages, whose budget is 20. The scheduler restarts after
#   three differences have propagated. `application` reproduces, and needs the local library and a slow generator.
# Expected: `application` is installable within 20 s of its generator, because 17 of the budget remain.
# Seen: it is deferred to the next day on an idle fleet.
# Cause: `Planner::restore_budget` in crates/hearth-planner/src/planner/budget_recovery.rs restores the spent count, but not
#   `OpenRelease::package_count`, which a new planner takes from the derivations that are still open.
# CONTROL=1 does not restart the scheduler during the release.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
stop_node scheduler 0; printf '[policy]\nmin_propagation_budget = 3\n' >>"$NET/nodes/scheduler-0/config.toml"; start_node scheduler 0
wait_until 30 has_scheduler_field 0 online_machine_count 5 || fail_setup "the scheduler did not start"
write_root_package "$WORK/collection" sleep
write_package "$WORK/collection" library 1 "$UNIQUE_JOB"
for index in $(seq 200); do write_package "$WORK/collection" "independent-$index" 1 "$DETERMINISTIC_JOB"; done
for index in 1 2 3; do write_package "$WORK/collection" "module-$index" 1 'build_dependencies = ["library"]' "$UNIQUE_JOB"; done
write_package "$WORK/collection" generator 1 "command = { root = \"root\", script = \"sleep 30; echo 1 >\$out/file\" }"
write_package "$WORK/collection" application 1 'build_dependencies = ["library", "generator"]' \
  'synthetic = { cpu_ms = 0, output_bytes = 100, embedded_dependencies = [] }'
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
for index in 1 2 3; do
  wait_until 60 has_package_status staging "module-$index" needs_local_build || fail_setup "module-$index is not local"
done
has_package_status staging generator installable && fail_setup "generator finished before the restart"
is_control || { stop_node scheduler 0; start_node scheduler 0; }
wait_until 120 has_package_status staging generator installable || fail_setup "generator was not built"
wait_until 20 has_package_status staging application installable
hearth status --channel staging
echo "application is $(get_package_status staging application), expected installable"
has_package_status staging application installable || exit 1
