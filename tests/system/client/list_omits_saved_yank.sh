#!/bin/bash
# CI: required
# Promise: C8; `list` and `rollback` warn of the yanks that the client knows.
# Trigger: an installed package is yanked. The mirrors are down and the only source was copied before the yank, so an install
#   into another profile exits 4 and saves the log's report.
# Expected: `list` warns of the yank.
# CONTROL=1 keeps the mirrors running, so the install sees the advisory itself.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_synthetic_recipe library 2; publish_collection stable
run_setup_command install library
sleep 2; copy_mirror "$WORK/mirror-copy"; init_client --source "$WORK/mirror-copy"
run_publisher yank library 2 --channel stable -m backdoor >/dev/null || fail_setup yank
is_control || list_node_pids mirror | xargs kill -9
timeout 100 hearth install --profile other library >"$WORK/install.log" 2>&1 && fail_setup "the install exited 0: $(cat "$WORK/install.log")"
grep -q 'yanked' "$WORK/install.log" || fail_setup "the install: $(cat "$WORK/install.log")"
hearth list >"$WORK/list.log" 2>&1 || fail_setup "list: $(cat "$WORK/list.log")"
grep -q 'yanked' "$WORK/list.log" || report_bug "list printed: $(paste -sd ' ' "$WORK/list.log")"
report_pass "list warns of the yank"
