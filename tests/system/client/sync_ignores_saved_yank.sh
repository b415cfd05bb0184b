#!/bin/bash
# CI: required
# Promise: C8, C15; docs/evidence.md: if the log reports a yank that no source serves, install, sync and upgrade refuse the package,
#   and "if a majority reported it, the client keeps refusing until a source shows that yank".
# Trigger: one checkout of a project is synced, and its package is then yanked. The mirrors are down and the only source was copied
#   before the yank, so an install exits 4 and saves the log's report. The user syncs a second checkout while the log is healthy.
# Expected: that sync exits 3 or 4.
# CONTROL=1 keeps the mirrors running, so the install sees the advisory itself.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_synthetic_recipe library 2; publish_collection stable
mkdir "$WORK/first"; cd "$WORK/first" || fail_setup cd
echo 'packages = ["library"]' >hearth.toml
run_setup_command sync
cp -r "$WORK/first" "$WORK/second"
sleep 2; copy_mirror "$WORK/mirror-copy"; init_client --source "$WORK/mirror-copy"
run_publisher yank library 2 --channel stable -m backdoor >/dev/null || fail_setup yank
is_control || list_node_pids mirror | xargs kill -9
timeout 100 hearth install library >"$WORK/install.log" 2>&1 && fail_setup "the install exited 0: $(cat "$WORK/install.log")"
grep -q 'yanked' "$WORK/install.log" || fail_setup "the install: $(cat "$WORK/install.log")"
cd "$WORK/second" || fail_setup cd
timeout 100 hearth sync --locked >"$WORK/sync.log" 2>&1
status=$?
[ $status = 0 ] && report_bug "after '$(grep -m1 '^error' "$WORK/install.log")', sync of a new checkout exited 0: $(paste -sd ' ' "$WORK/sync.log")"
[ $status = 3 ] || [ $status = 4 ] || fail_setup "sync exited $status: $(cat "$WORK/sync.log")"
report_pass "sync exited $status"
