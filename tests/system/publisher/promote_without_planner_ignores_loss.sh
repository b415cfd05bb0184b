#!/bin/bash
# CI: required
# Promise: U4 (`promote` refuses "if FROM has a package with an output that is installable only on TO").
# Trigger: no node has the output of library 2 on `staging`, and the scheduler is down. Library 1 is installable on `stable`.
# Expected: `promote staging stable` exits with status 3 and names the library, which stays installable on `stable`.
# CONTROL=1 deletes no copy, and expects the promotion to succeed.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
for release in stable:1 staging:2; do
  write_package "$WORK/collection" library "${release#*:}" "synthetic = { cpu_ms = 0, output_bytes = 30000${release#*:} }"
  hearth -q publish "$WORK/collection" --channel "${release%:*}" --wait --strict --timeout 60 >/dev/null || fail_setup "$release was not built"
done
blob_id=$(hearth --json status library --channel staging | jq -er .package.output.id) || fail_setup "status shows no output"
stop_node scheduler 0
expected_status=0
if ! is_control; then
  expected_status=3
  for node in builder-{0..2} mirror-{0..2}; do
    stop_node "${node%-*}" "${node#*-}"
    find "$NET/nodes/$node/data" -name "${blob_id:0:16}*" -prune -exec rm -rf {} +
  done
  for index in 0 1 2; do start_node mirror $index; done
  for index in 0 1 2; do
    wait_until 60 curl -fso /dev/null "$(get_node_field mirror $index url)/v1/availability/staging/1" || fail_setup "mirror $index did not start"
  done
  has_package_status staging library accepted || fail_setup "library 2 is $(get_package_status staging library), expected accepted"
fi
output=$(hearth promote staging stable 2>&1); promote_status=$?
timeout 20 hearth -q install library --channel stable; install_status=$?
echo "$output"
echo "promote: exit status $promote_status, expected $expected_status; install from stable: exit status $install_status"
[ "$promote_status" = "$expected_status" ] && [ "$install_status" = 0 ] && { is_control || grep -q library <<<"$output"; }
