#!/bin/bash
# Promises: S6, S1, B4.
# Trigger: a one-way partition. Connections to the planner's port are dropped (a firewall rule, or a dead reverse proxy),
#   while its outgoing connections work. Two other scheduler nodes, the log, the mirrors and all builders are healthy.
# Expected: another node takes over, and a release of one instant package is built within 60 s.
# Got: the unreachable node stays the planner with 0 machines, both other nodes refuse every poll, and nothing is built.
# CONTROL=1 kills the planner instead.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --schedulers 3
for index in 0 1 2; do [ "$(get_scheduler_status $index | jq .is_planner)" = true ] && planner_index=$index; done
[ -n "${planner_index:-}" ] || fail_setup "no node is the planner"
planner_url=$(get_node_field scheduler "$planner_index" url)
if is_control; then stop_node scheduler "$planner_index"; else
  nft -f - <<RULES || fail_setup "nft"
table inet partition {
  chain input { type filter hook input priority 0; tcp dport ${planner_url##*:} drop; }
}
RULES
fi
sleep 10
write_package "$WORK/collection" small 1 "$DETERMINISTIC_JOB"
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60; exit_status=$? duration=$SECONDS
for index in 0 1 2; do
  [ "$index" = "$planner_index" ] ||
    echo "scheduler $index: is_planner=$(get_scheduler_status $index | jq .is_planner), health: $(curl -s "$(get_node_field scheduler $index url)/health")"
done
is_control || nft delete table inet partition
echo "publish --wait with two healthy scheduler nodes: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] || exit 1
