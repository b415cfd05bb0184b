#!/bin/bash
# CI: skipped, it is slow
# Promise: U4 (`promote` refuses if no mirror serves an output that is installable on the target).
# Trigger: no node has the output of library 2 on `staging`, and rebuilds differ, but the planner does not report it as `lost` yet.
#   The three mirrors are paused during `promote`. Library 1 is installable on `stable`.
# Expected: `promote staging stable` exits with status 3 or 4, and the library stays installable on `stable`.
# CONTROL=1 pauses no mirror.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
write_root_package "$WORK/collection" date
write_package "$WORK/collection" library 1 "$DETERMINISTIC_JOB"
hearth -q publish "$WORK/collection" --channel stable --wait --strict --timeout 60 >/dev/null || fail_setup "version 1 was not built"
change_time=$(($(date +%s) + 12))
write_package "$WORK/collection" library 2 \
  "command = { root = \"root\", profile = \"isolated\", script = \"echo \$((\$(date +%s) / $change_time)) >\$out/file\" }"
hearth -q publish "$WORK/collection" --channel staging --wait --strict --timeout 10 >/dev/null || fail_setup "version 2 was not built"
while [ "$(date +%s)" -le "$change_time" ]; do sleep 1; done
blob_id=$(hearth --json status library --channel staging | jq -er .package.output.id) || fail_setup "status shows no output"
nodes=(mirror-{0..2} builder-{0..2})
for node in "${nodes[@]}"; do stop_node "${node%-*}" "${node#*-}"; find "$NET/nodes/$node/data" -name "${blob_id:0:16}*" -prune -exec rm -rf {} +; done
for index in 0 1 2; do start_node mirror $index; done
for index in 0 1 2; do
  wait_until 60 curl -fso /dev/null "$(get_node_field mirror $index url)/v1/availability/staging/1" || fail_setup "mirror $index did not start"
done
has_package_status staging library accepted || fail_setup "library 2 is $(get_package_status staging library), expected accepted"
signal_mirrors() { for index in 0 1 2; do is_control || kill "-$1" "$(get_node_pid mirror $index)"; done; }
signal_mirrors STOP
for index in 0 1 2; do start_node builder $index; done
hearth promote staging stable; promote_status=$?
signal_mirrors CONT
sleep 2; timeout 45 hearth -q install library --channel stable; install_status=$?
summary="promote exited $promote_status; install from stable then exited $install_status, and library is $(get_package_status stable library) there"
[ "$install_status" = 0 ] || report_bug "$summary"
report_pass "$summary"
