#!/bin/bash
# Reports: etcd-io/etcd#1225 and #8788. Promises: O1 (five replicas survive two failures), B3 (queries catch up within 30 s), M8.
# Trigger: for 10 s, one replica's URL leads to a replica of another Hearth network with a longer log, as when its holder
#   starts the configuration of a test network, or a proxy has the wrong upstream. Then the right replica returns.
# Expected: the network builds and installs the next release.
# Got: every scheduler applies the foreign entries and exits with "the index is corrupt". Every mirror appends the foreign
#   leaves before it checks the checkpoint, keeps them, and publishes no evidence again. Its /health stays ok.
# CONTROL=1 leaves the URL unanswered for those 10 s.
. "$(dirname "$0")/../lib/host_environment.sh"
OWN_NET=$NET; NET=$WORK/other-net
hearth -q devnet --directory "$NET" up --operators 3 >/dev/null 2>&1 || fail_setup "devnet up"
EXTRA_PIDS+=($(jq -r '.nodes[].pid' "$NET/devnet.json"))
for index in $(seq 20); do write_synthetic_recipe "other$index" 1; done; publish_collection
other_url=$(hearth --json replica status --trust-file "$NET/trust.toml" | jq -r 'first(.[] | select(.status.role == "leader")).url')
rm -r "$COLLECTION"/* "$WORK/publisher" 2>/dev/null; NET=$OWN_NET
start_network --operators 3 --schedulers 2
write_synthetic_recipe small 1; publish_collection
leader_index=$(get_leader_index) || fail_setup "no leader"; url=$(get_node_field log "$leader_index" url)
stop_node log "$leader_index" TERM
is_control || start_in_background setsid socat "TCP-LISTEN:${url##*:},bind=127.0.0.1,reuseaddr,fork" "TCP:${other_url#http://}" 2>/dev/null
sleep 10
is_control || kill -9 -- "-${EXTRA_PIDS[-1]}"
sleep 0.5; start_node log "$leader_index"; wait_until 30 is_healthy log "$leader_index" || fail_setup "the replica did not recover"
nodes=("scheduler 0" "scheduler 1" "mirror 0" "mirror 1" "mirror 2")
describe_nodes() { for node in "${nodes[@]}"; do echo "$node: $(curl -s -m 2 "$(get_node_field $node url)/health" || echo exited);"; done | xargs; }
echo "after the replica's return: $(describe_nodes)"
write_synthetic_recipe small 2; run_publisher publish "$COLLECTION" --channel stable || fail_setup "publish"
is_installed() { hearth -q install small >"$WORK/install.log" 2>&1 && hearth list | grep -qE '^small +2\b'; }
# A service manager restarts a node that exits.
restart_and_install() { for node in "${nodes[@]}"; do is_running "$(get_node_pid $node)" || start_node $node; done; sleep 1; is_installed; }
wait_until 45 restart_and_install && report_pass "the next release was built and installed"
report_bug "45 s after its publication the next release is not installable: $(hearth status | head -1); /health: $(describe_nodes)"
