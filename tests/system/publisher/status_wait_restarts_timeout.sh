#!/bin/bash
# Promise: U3, and "Stop waiting after this many seconds, with exit status 4" for `status --timeout` in docs/commands.md.
# Trigger: every replica is paused for the first 9 s of `status --wait --timeout 10` for an unfinished release.
# Expected: it exits with status 4 within 14 s.
# Seen: it exits after 19 s, because the timeout starts again after the first request.
# CONTROL=1 pauses no replica.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
start_devnet
write_synthetic_package tool 1
mapfile -t builder_pids < <(jq '.nodes[] | select(.role == "builder") | .pid' devnet/devnet.json)
mapfile -t replica_pids < <(jq '.nodes[] | select(.role == "log") | .pid' devnet/devnet.json)
kill -STOP "${builder_pids[@]}" || report_setup_error "cannot pause the builders"
hearth -q publish collection --channel staging >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
is_control || kill -STOP "${replica_pids[@]}"
started_at=$SECONDS
hearth status --wait --timeout 10 >status.log 2>&1 &
status_pid=$!
sleep 9
kill -CONT "${replica_pids[@]}"
wait $status_pid
exit_status=$? duration=$((SECONDS - started_at))
kill -CONT "${builder_pids[@]}"
((exit_status == 4 && duration <= 14)) || report_failure "status exited $exit_status after $duration s: $(tail -n 2 status.log)"
report_pass "status exited 4 after $duration s"
