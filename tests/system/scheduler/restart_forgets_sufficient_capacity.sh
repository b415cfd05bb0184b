#!/bin/bash
# Promises: B4, S9, S1, and docs/scheduler.md: exceeded limits exclude a capacity "unless a run has succeeded with no more".
# Trigger: two operators build a package, and the scheduler restarts. Three operators with a short `limits.timeout_seconds`
#   then exceed it. Three more come online, with the default time limit. All machines have the same capacity.
# Expected: one of the last three builds the package within 50 s.
# Got: it is `unbuildable`, and "waits for larger machines".
# CONTROL=1 leaves out the restart.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 8
has_two_votes() { [ "$(hearth --json status long --channel staging | jq '.package.outputs[0].operators | length')" = 2 ]; }
has_three_errors() { [ "$(grep -l 'abandoned a run' "$NET"/nodes/builder-[012]/node.log | wc -l)" = 3 ]; }
write_root_package "$WORK/collection" sleep
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null || fail_setup "root was not built"
for index in $(seq 0 7); do
  stop_node builder "$index"
  printf '[limits]\nmemory_bytes = 1073741824\ndisk_bytes = 1073741824\n' >>"$NET/nodes/builder-$index/config.toml"
  [ "$index" -ge 3 ] || echo 'timeout_seconds = 3' >>"$NET/nodes/builder-$index/config.toml"
done
wait_until 20 has_scheduler_field 0 online_operator_count 0 || fail_setup "builders are still online"
# The builders start in groups, so that the order of the runs does not depend on the draw.
for index in 3 4; do start_node builder $index; done
write_package "$WORK/collection" long 1 "command = { root = \"root\", script = \"sleep 5; echo 1 >\$out/file\" }"
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
wait_until 60 has_two_votes || fail_setup "operators 3 and 4 did not build the package"
# A builder lists a finished run for a few more seconds.
sleep 8
is_control || { stop_node scheduler 0; start_node scheduler 0; }
for index in 0 1 2; do start_node builder $index; done
wait_until 100 has_three_errors || fail_setup "operators 0 to 2 did not exceed their limit"
sleep 1
for index in 5 6 7; do start_node builder $index; done
SECONDS=0; hearth -q status --channel staging --wait --timeout 50; exit_status=$? duration=$SECONDS
hearth status long --channel staging; get_scheduler_status 0; echo
echo "status --wait: exit status $exit_status after $duration s; the package is $(get_package_status staging long)"
[ "$exit_status" = 0 ] || exit 1
