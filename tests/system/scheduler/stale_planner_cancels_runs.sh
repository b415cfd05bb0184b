#!/bin/bash
# Promises: S6 ("no needed run restarts"), S4 ("a long build finishes").
# Trigger: the standby scheduler node is cut from the log's replicas. Builds of 100 s start afterwards, and the planner's
#   node is then restarted, which takes 5 s.
# Expected: the builds continue.
# Got: the standby takes over with an old state, does not know their actions, and cancels every one of them.
# CONTROL=1 leaves the standby's links intact.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --schedulers 2
stop_node scheduler 1; wait_until 20 has_scheduler_field 0 is_planner true || fail_setup "node 0 is not the planner"
echo '[url_overrides]' >>"$NET/nodes/scheduler-1/config.toml"; PROXY_GROUPS=()
for replica in 0 1 2 3 4; do
  url=$(get_node_field log $replica url)
  setsid socat "TCP-LISTEN:4000$replica,bind=127.0.0.2,fork,reuseaddr" "TCP:${url#http://}" 2>/dev/null & PROXY_GROUPS+=(-$!); EXTRA_PIDS+=($!); disown
  echo "\"$url\" = \"http://127.0.0.2:4000$replica\"" >>"$NET/nodes/scheduler-1/config.toml"
done
start_node scheduler 1
wait_until 30 curl -sf -o /dev/null "$(get_node_field scheduler 1 url)/health" || fail_setup "node 1 is not healthy"
is_control || kill -9 -- "${PROXY_GROUPS[@]}"
write_root_package "$WORK/collection" sleep
write_package "$WORK/collection" long 1 'command = { root = "root", script = "sleep 100; echo 1 >$out/file" }'
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
list_build_pids() { ps -eo pid,args | awk '$2 == "sleep" && $3 == 100 { print $1 }' | sort; }
has_three_builds() { [ "$(list_build_pids | wc -l)" -ge 3 ]; }
wait_until 60 has_three_builds || fail_setup "the builds did not start"
sleep 5; list_build_pids >"$WORK/before"
stop_node scheduler 0; sleep 5; start_node scheduler 0; sleep 15
surviving_count=$(list_build_pids | comm -12 "$WORK/before" - | wc -l)
echo "$surviving_count of $(wc -l <"$WORK/before") build processes survived the failover"
[ "$surviving_count" -ge 3 ] || exit 1
