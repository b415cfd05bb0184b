#!/bin/bash
# Promises: B4, S2 (the status says what is missing), S9 (an `unbuildable` package stops no other), U3.
# Trigger: `min_propagation_budget = 4`. Four dependents of a local library declare more memory than any machine has. No
#   difference propagates: every dependent reproduces.
# Expected: `application`, which needs none of those four, is built within 90 s.
# Got: it shows "waiting for free slots" on an idle fleet, and `publish --wait` does not end.
# CONTROL=1 has three such dependents.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
stop_node scheduler 0; printf '[policy]\nmin_propagation_budget = 4\n' >>"$NET/nodes/scheduler-0/config.toml"; start_node scheduler 0
wait_until 30 has_scheduler_field 0 online_machine_count 5 || fail_setup "the scheduler did not start: $(tail -3 "$NET/nodes/scheduler-0/node.log")"
write_root_package "$WORK/collection" sleep
reproducible_job='synthetic = { cpu_ms = 0, output_bytes = 100, embedded_dependencies = [] }'
write_package "$WORK/collection" library 1 "$UNIQUE_JOB"
dependencies='"library"'
for index in $(seq 20); do
  write_package "$WORK/collection" "module-$index" 1 'build_dependencies = ["library"]' "$reproducible_job"
  dependencies+=", \"module-$index\""
done
large_count=4; is_control && large_count=3
for index in $(seq "$large_count"); do
  write_package "$WORK/collection" "large-$index" 1 "build_dependencies = [$dependencies]" 'resources = { memory = "900 GiB" }' \
    "command = { root = \"root\", script = \"echo $index >\$out/file\" }"
done
write_package "$WORK/collection" generator 1 "command = { root = \"root\", script = \"sleep 8; echo 1 >\$out/file\" }"
write_package "$WORK/collection" application 1 'build_dependencies = ["library", "generator"]' "$reproducible_job"
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout 90 >/dev/null; exit_status=$? duration=$SECONDS
hearth status --channel staging; get_scheduler_status 0; echo
has_package_status staging generator installable || fail_setup "generator was not built"
echo "publish --wait: exit status $exit_status after $duration s; application is $(get_package_status staging application)"
has_package_status staging application installable || exit 1
