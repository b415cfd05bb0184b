#!/bin/bash
# Promises: S14, S6, B4.
# Trigger: a partial partition. One of two scheduler nodes loses its links to the log's replicas and to the other node.
#   Every builder can still reach both nodes, and the other node is healthy.
# Expected: the builders move to the healthy node, and one instant package is built within 60 s.
# Got: the isolated node, which fails /health, keeps answering polls, so its builders never leave and nothing is built.
# CONTROL=1 kills that node instead.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --schedulers 2
stop_node scheduler 0; stop_node scheduler 1
PROXY_GROUPS=("" ""); next_port=40000
# Routes the connections from scheduler $1 to the URL $2 through a proxy in its own process group.
add_proxy() {
  next_port=$((next_port + 1))
  setsid socat "TCP-LISTEN:$next_port,bind=127.0.0.2,fork,reuseaddr" "TCP:${2#http://}" 2>/dev/null &
  proxy_group=$!; EXTRA_PIDS+=($!); disown
  echo "\"$2\" = \"http://127.0.0.2:$next_port\"" >>"$NET/nodes/scheduler-$1/config.toml"
}
for index in 0 1; do
  echo '[url_overrides]' >>"$NET/nodes/scheduler-$index/config.toml"
  for replica in 0 1 2 3 4; do add_proxy $index "$(get_node_field log $replica url)"; PROXY_GROUPS[index]+=" -$proxy_group"; done
  add_proxy $index "$(get_node_field scheduler $((1 - index)) url)"
  PROXY_GROUPS[0]+=" -$proxy_group"; PROXY_GROUPS[1]+=" -$proxy_group"
done
start_node scheduler 0; start_node scheduler 1; sleep 15
write_package "$WORK/collection" small 1 "$DETERMINISTIC_JOB"
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null || fail_setup "release 1 was not built"
# /v1/machines is a Borsh list of (u32 key index, u64 milliseconds since the last poll).
count_polling_machines() {
  curl -s "$(get_node_field scheduler "$1" url)/v1/machines" |
    python3 -c 'import struct, sys; print(sum(age < 5000 for _, age in struct.iter_unpack("<IQ", sys.stdin.buffer.read()[4:])))'
}
isolated_index=0; [ "$(count_polling_machines 0)" -ge 3 ] || isolated_index=1
if is_control; then stop_node scheduler $isolated_index; else kill -9 -- ${PROXY_GROUPS[isolated_index]} || fail_setup "cannot stop the proxies"; fi
sleep 10
write_package "$WORK/collection" small 2 "$DETERMINISTIC_JOB"
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60; exit_status=$? duration=$SECONDS
for index in 0 1; do
  echo "scheduler $index: $(get_scheduler_status $index | jq -c '{is_planner, online_machine_count}'), health: $(curl -s "$(get_node_field scheduler $index url)/health")"
done
echo "publish --wait with scheduler $isolated_index isolated: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] || exit 1
