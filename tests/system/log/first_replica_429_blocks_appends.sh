#!/bin/bash
# Promises: O1 (five replicas survive two failures), L15.
# Trigger: the first replica of the charter is not the leader, and its URL answers 429, as a proxy's rate limit does.
# Expected: `publish` and `yank` reach the leader through the other four.
# Got: after a 429 an append is repeated at the same replica until the timeout, and every command starts at the first
#   replica. So each attempt exits 4.
# CONTROL=1 answers 503.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
write_synthetic_recipe small 1; publish_collection
page_status=429; is_control && page_status=503
stop_node log 0 TERM; start_maintenance_page "$(get_node_field log 0 url)" $page_status
sleep 3; wait_until 20 get_leader_index >/dev/null || fail_setup "no leader"
for attempt in 1 2 3; do
  run_publisher yank small 1 --channel stable --message test >"$WORK/yank.log" 2>&1 && report_pass "attempt $attempt succeeded"
done
report_bug "four replicas are healthy, and three yanks failed: $(grep -m1 ^error "$WORK/yank.log")"
