#!/bin/bash
# CI: skipped, it is slow
# Promise: U4, R4 (`promote` refuses if no mirror serves an output that an installable package needs).
# Trigger: the fixed library is `lost` on `staging`: no node has its output, and rebuilds differ. Its check was accepted before.
# Expected: `promote` exits with status 3, and the application stays installable on `stable`.
# CONTROL=1 deletes no copy.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
is_lost() { [ "$(run_publisher --json status library --channel staging | jq -r .package.status)" = lost ]; }
write_root_package "${CHECK_PROGRAMS[@]}" date
write_library library 1; write_program application library
start_channels
change_time=$(($(date +%s) + 15))
write_command_recipe library 2 "echo library-2 >\$out/version; echo \$((\$(date +%s) / $change_time)) >\$out/period" 'replaces.versions = ["1"]'
use_isolated_profile library; write_program application library "$UNBUILDABLE"
publish_fix staging
[ "$(date +%s)" -lt "$change_time" ] || fail_setup "the check took over 15 s"
while [ "$(date +%s)" -le "$change_time" ]; do sleep 1; done
if ! is_control; then
  blob_id=$(run_publisher --json status library --channel staging | jq -er .package.output.id) || fail_setup "status shows no output"
  for role in mirror builder; do list_node_pids $role | xargs kill -9; done; sleep 0.5
  for directory in "$NET"/nodes/{mirror,builder}-*; do find "$directory/data" -name "${blob_id:0:16}*" -prune -exec rm -rf {} +; done
  for role in mirror builder; do
    for directory in "$NET/nodes/$role"-*; do
      hearth node $role --config "$directory/config.toml" </dev/null >>"$directory/node.log" 2>&1 &
      EXTRA_PIDS+=($!)
    done
  done
  for _ in $(seq 120); do is_lost 2>/dev/null && break; sleep 1; done
  is_lost || fail_setup "library 2 is not lost"
fi
run_maintainer promote staging stable; promote_status=$STATUS
wait_for_mirrors
output=$(timeout 40 hearth install application 2>&1); install_status=$?
[ "$install_status" = 0 ] || report_bug "promote exited $promote_status while status showed library 2 as lost, and install on stable then exited $install_status (124 is a timeout after 40 s)"
report_pass "promote exited $promote_status, and stable gives $(hearth run application)"
