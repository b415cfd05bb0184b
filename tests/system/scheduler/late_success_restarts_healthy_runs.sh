#!/bin/bash
# Promises: S6 ("no needed run restarts. A cut link ... costs only time").
# Trigger: a change of its dependency makes an unchanged recipe take 50 s instead of 1 s. Three operators build it, and two of them start
#   20 s late. The first cannot reach the scheduler during its build, but logs its record.
# Expected: the other two runs continue, and the package is installable 20 s after that record.
# Got: the record, which shows that the build takes 50 s, makes the planner cancel both runs.
# CONTROL=1 cuts no link.
# shellcheck source=tests/system/lib/scheduler.sh
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
stop_node builder 0
setpriv --keep-groups --regid=20000 hearth node builder --config "$NET/nodes/builder-0/config.toml" >>"$NET/nodes/builder-0/node.log" 2>&1 &
EXTRA_PIDS+=($!)
write_root_package "$WORK/collection" sleep
echo 1 >"$WORK/collection/sources/root/bin/duration"
write_package "$WORK/collection" long 1 "command = { root = \"root\", script = \"read seconds </bin/duration; sleep \$seconds; echo 1 >\$out/file\" }"
hearth -q publish "$WORK/collection" --channel staging --wait --strict --timeout 60 >/dev/null || fail_setup "the first release was not built"
echo 50 >"$WORK/collection/sources/root/bin/duration"
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
list_build_pids() { ps -eo pid,args | awk '$2 == "sleep" && $3 == 50 { print $1 }'; }
has_build_count() { [ "$(list_build_pids | wc -l)" = "$1" ]; }
wait_until 60 has_build_count 3 || fail_setup "the builds did not start"
stop_node builder 1; stop_node builder 2
sleep 20; start_node builder 1; start_node builder 2
wait_until 15 has_build_count 3 || fail_setup "the two later builds did not start"
list_build_pids >"$WORK/pids"
scheduler_url=$(get_node_field scheduler 0 url)
is_control || nft -f - <<<"table inet cut { chain output { type filter hook output priority 0; meta skgid 20000 tcp dport ${scheduler_url##*:} drop; }; }"
first_pid=$(sort -n "$WORK/pids" | head -1)
wait_until 60 test ! -e "/proc/$first_pid" || fail_setup "the first build did not end"
SECONDS=0; sleep 3; is_control || nft delete table inet cut
is_installable() { list_build_pids >>"$WORK/pids"; has_package_status staging long installable; }
wait_until 170 is_installable
restart_count=$(($(sort -u "$WORK/pids" | wc -l) - 3))
echo "$restart_count runs were restarted; $SECONDS s after the first build's end the package is $(get_package_status staging long)"
[ "$restart_count" = 0 ] && has_package_status staging long installable || exit 1
