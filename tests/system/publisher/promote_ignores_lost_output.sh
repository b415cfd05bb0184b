#!/bin/bash
# Promise: U4 (`promote` refuses "if FROM has a package with an output that is installable only on TO").
# Trigger: library 2 is `lost` on `staging`: no node has its output, and rebuilds differ. Library 1 is installable on `stable`.
# Expected: `promote staging stable` exits with status 3, and the library stays installable on `stable`.
# Got: exit status 0, and `install library` from `stable` fails.
# CONTROL=1 deletes no copy.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
write_root_package "$WORK/collection" date
write_package "$WORK/collection" library 1 "$DETERMINISTIC_JOB"
hearth -q publish "$WORK/collection" --channel stable --wait --strict --timeout 60 >/dev/null || fail_setup "version 1 was not built"
change_time=$(($(date +%s) + 12))
write_package "$WORK/collection" library 2 \
  "command = { root = \"root\", profile = \"isolated\", script = \"echo \$((\$(date +%s) / $change_time)) >\$out/file\" }"
hearth -q publish "$WORK/collection" --channel staging --wait --strict --timeout 10 >/dev/null || fail_setup "version 2 was not built"
while [ "$(date +%s)" -le "$change_time" ]; do sleep 1; done
if ! is_control; then
  blob_id=$(hearth --json status library --channel staging | jq -er .package.output.id) || fail_setup "status shows no output"
  nodes=(mirror-{0..2} builder-{0..4})
  for node in "${nodes[@]}"; do stop_node "${node%-*}" "${node#*-}"; find "$NET/nodes/$node/data" -name "${blob_id:0:16}*" -prune -exec rm -rf {} +; done
  for node in "${nodes[@]}"; do start_node "${node%-*}" "${node#*-}"; done
  wait_until 150 has_package_status staging library lost || fail_setup "library 2 is $(get_package_status staging library), expected lost"
fi
echo "before: library is $(get_package_status stable library) on stable and $(get_package_status staging library) on staging"
hearth promote staging stable; promote_status=$?
sleep 2; timeout 60 hearth -q install library --channel stable; install_status=$?
echo "promote: exit status $promote_status; install from stable: exit status $install_status; library is $(get_package_status stable library) there"
[ "$install_status" = 0 ] || exit 1
