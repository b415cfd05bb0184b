#!/bin/bash
# Promises: S6 ("no needed run restarts").
# Trigger: three operators build a new package that takes 50 s. One of them starts 25 s late. The planner's node is killed after
#   the first two records are logged.
# Expected: the third run continues, and the package is installable 25 s later.
# Got: the new planner cancels that run, and cancels its repetition after 40 s too.
# CONTROL=1 kills a standby node instead. With STOP_STANDBYS=1, the standby nodes are down until then.
# shellcheck source=tests/system/lib/scheduler.sh
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --schedulers 3 --operators 3
find_planner() { for planner_index in 0 1 2; do has_scheduler_field $planner_index is_planner true && return; done; }
wait_until 20 find_planner || fail_setup "no node is the planner"
write_root_package "$WORK/collection" sleep
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null || fail_setup "root was not built"
stop_node builder 2
standby_indexes=()
[ -z "${STOP_STANDBYS:-}" ] || standby_indexes=($(((planner_index + 1) % 3)) $(((planner_index + 2) % 3)))
for index in "${standby_indexes[@]}"; do stop_node scheduler "$index"; done
write_package "$WORK/collection" long 1 "command = { root = \"root\", script = \"sleep 50; echo 1 >\$out/file\" }"
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
list_build_pids() { ps -eo pid,args | awk '$2 == "sleep" && $3 == 50 { print $1 }'; }
has_build_count() { [ "$(list_build_pids | wc -l)" = "$1" ]; }
wait_until 60 has_build_count 2 || fail_setup "the first two builds did not start"
sleep 25; start_node builder 2
wait_until 15 has_build_count 3 || fail_setup "the third build did not start"
wait_until 40 has_build_count 1 || fail_setup "the first two builds did not end"
sleep 3; list_build_pids >"$WORK/pids"
if is_control; then stop_node scheduler $(((planner_index + 1) % 3)); else stop_node scheduler "$planner_index"; fi
for index in "${standby_indexes[@]}"; do start_node scheduler "$index"; done
is_installable() { list_build_pids >>"$WORK/pids"; has_package_status staging long installable; }
SECONDS=0; wait_until 150 is_installable
attempt_count=$(sort -u "$WORK/pids" | wc -l)
echo "the third operator started $attempt_count builds; $SECONDS s after the kill the package is $(get_package_status staging long)"
[ "$attempt_count" = 1 ] && has_package_status staging long installable || exit 1
