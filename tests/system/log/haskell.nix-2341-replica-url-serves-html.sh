#!/bin/bash
# Report: input-output-hk/haskell.nix#2341. Promises: O1 (five replicas survive two failures), B4.
# Trigger: one replica, the leader, is stopped. Its URL then answers every request with status 200 and an HTML page, as a
#   maintenance page or a parked domain does.
# Expected: the other four replicas serve, and the next releases are built and installed.
# Got: a log client takes any 2xx response for a success, prefers that replica from then on, and fails to decode each body.
#   Schedulers, mirrors and builders never leave it, so nothing is built again. `publish` exits 1 at random.
# CONTROL=1 serves the same page with status 503.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 4 --schedulers 2
write_synthetic_recipe small 0; publish_collection
leader_index=$(get_leader_index) || fail_setup "no leader"
page_status=200; is_control && page_status=503
stop_node log "$leader_index" TERM; start_maintenance_page "$(get_node_field log "$leader_index" url)" $page_status
sleep 5
for version in 1 2 3; do
  write_synthetic_recipe small $version
  wait_until 20 run_publisher publish "$COLLECTION" --channel stable >"$WORK/publish.log" 2>&1 ||
    report_bug "every publish failed for 20 s: $(grep -m1 ^error "$WORK/publish.log")"
  is_installed() { hearth -q install small >/dev/null 2>&1 && hearth list | grep -qE "^small +$version\b"; }
  wait_until 60 is_installed ||
    report_bug "version $version is not installable after 60 s; the schedulers' /health: $(for index in 0 1; do curl -s -m 2 "$(get_node_field scheduler $index url)/health"; echo ';'; done | xargs)"
done
report_pass "three releases were built and installed"
