#!/bin/bash
# CI: required
# Promise: U4 (`promote` refuses if no mirror serves an output that is installable on the target).
# Trigger: `staging` has another version of a library than `stable`, and no mirror is running.
# Expected: `promote staging stable` exits 4, and says that it does not know whether the outputs are served.
# CONTROL=1 keeps the mirrors running, and expects 0.
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_synthetic_recipe library 1; publish_collection stable
write_synthetic_recipe library 2; publish_collection staging
expected_status=0
is_control || { list_node_pids mirror | xargs kill -9; expected_status=4; }
run_publisher promote staging stable >"$WORK/promote.log" 2>&1
status=$?
[ $status = $expected_status ] || report_bug "promote exited $status: $(cat "$WORK/promote.log")"
is_control || grep -q 'no mirror answered' "$WORK/promote.log" || report_bug "promote printed: $(cat "$WORK/promote.log")"
report_pass "promote exited $status"
