#!/bin/bash
# Promises: B4, S9 (`unbuildable` only with too few capable machines), S2 (the status says what is missing).
# Trigger: three of eight operators set a short `limits.timeout_seconds`, and a build of 8 s exceeds it there first. The
#   other five have the default of 12 h, and the same memory, disk and CPUs.
# Expected: three of those five build it within 90 s.
# Got: the planner excludes every machine that has no more memory, disk or CPUs than the three, also after two such
#   machines have finished the build. The package is `unbuildable` for an hour, beside three idle capable operators.
# CONTROL=1 gives the short limit to only two operators.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 8
limited_count=3; is_control && limited_count=2
has_operator_count() { [ "$(get_scheduler_status 0 | jq .online_operator_count)" = "$1" ]; }
has_three_runs() { [ "$(get_scheduler_status 0 | jq .running_run_count)" -ge 3 ]; }
write_root_package "$WORK/collection" sleep
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null || fail_setup "root was not built"
for index in $(seq 0 7); do
  stop_node builder "$index"
  printf '[limits]\nmemory_bytes = 1073741824\ndisk_bytes = 1073741824\n' >>"$NET/nodes/builder-$index/config.toml"
  [ "$index" -ge "$limited_count" ] || echo 'timeout_seconds = 5' >>"$NET/nodes/builder-$index/config.toml"
done
wait_until 20 has_operator_count 0 || fail_setup "builders are still online"
# The other builders start later, so that the first selection does not depend on the draw.
for index in 0 1 2; do start_node builder $index; done
wait_until 20 has_operator_count 3 || fail_setup "builders 0 to 2 did not start: $(tail -3 "$NET/nodes/builder-0/node.log")"
write_package "$WORK/collection" long 1 'command = { root = "root", script = "sleep 8; echo 1 >$out/file" }'
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
wait_until 20 has_three_runs || fail_setup "the runs did not start"
for index in 3 4 5 6 7; do start_node builder $index; done
SECONDS=0; hearth -q status --channel staging --wait --timeout 90; exit_status=$? duration=$SECONDS
hearth status long --channel staging; get_scheduler_status 0; echo
echo "status --wait: exit status $exit_status after $duration s; the package is $(get_package_status staging long)"
[ "$exit_status" = 0 ] || exit 1
