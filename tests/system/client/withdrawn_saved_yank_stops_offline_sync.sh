#!/bin/bash
# CI: required
# Promise: C8; docs/evidence.md: after the log's report of a yank, "the client keeps refusing until a source shows that yank or an advisory
#   of the version to install that was logged after the report". A sync of packages that another profile has needs no network.
# Trigger: an install saves the log's report of a yank. The yank is withdrawn, and a later copy of a mirror shows that while the log is
#   unreachable, so the install succeeds. The user then syncs a second checkout without any source.
# Expected: that sync exits 0.
# CONTROL=1 omits the install that saves the report.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_synthetic_recipe library 2; publish_collection stable
mkdir "$WORK/first"; cd "$WORK/first" || fail_setup cd
echo 'packages = ["library"]' >hearth.toml
run_setup_command sync
cp -r "$WORK/first" "$WORK/second"
sleep 2; copy_mirror "$WORK/mirror-copy"; init_client --source "$WORK/mirror-copy"
run_publisher yank library 2 --channel stable -m mistake >/dev/null || fail_setup yank
list_node_pids mirror | xargs kill -STOP
if ! is_control; then
  timeout 100 hearth install library >"$WORK/install.log" 2>&1
  grep -q 'the log reports a yanked' "$WORK/install.log" || fail_setup "the install: $(cat "$WORK/install.log")"
fi
list_node_pids mirror | xargs kill -CONT
run_publisher yank library 2 --channel stable --undo >/dev/null || fail_setup "yank --undo"
log_size=$(curl -sfL --retry 5 "$(get_node_field log 0 url)/checkpoint" | sed -n 2p)
served_size=$(curl -sf "$(get_node_field mirror 0 url)/v1/evidence-size?min_size=$log_size&wait_ms=30000")
[ "$served_size" -ge "$log_size" ] || fail_setup "the mirror serves '$served_size' of '$log_size' entries"
rm -rf "$WORK/mirror-copy"; copy_mirror "$WORK/mirror-copy"
jq -r '.nodes[].pid' "$NET/devnet.json" | xargs kill -9
run_setup_command install library
rm -rf "$WORK/mirror-copy"
cd "$WORK/second" || fail_setup cd
timeout 100 hearth sync --locked >"$WORK/sync.log" 2>&1 && report_pass "sync exited 0"
report_bug "install accepts the package after the withdrawal, but sync exited $?: $(grep -m1 error "$WORK/sync.log")"
