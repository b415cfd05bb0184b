#!/bin/bash
# Tier: timed
# Promise: U3 (`--wait` exits 4 at `--timeout`).
# Trigger: every replica is paused while `publish --wait --timeout 4` waits.
# Expected: it exits with status 4 within 8 s of the pause.
# Seen: it finishes the current poll and another, each with a timeout of 5 s.
# CONTROL=1 pauses no replica.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
start_devnet
write_synthetic_package tool 1
mapfile -t builder_pids < <(jq '.nodes[] | select(.role == "builder") | .pid' devnet/devnet.json)
mapfile -t replica_pids < <(jq '.nodes[] | select(.role == "log") | .pid' devnet/devnet.json)
kill -STOP "${builder_pids[@]}" || report_setup_error "cannot pause the builders"
hearth publish collection --channel staging --wait --timeout 4 >publish.log 2>&1 &
publish_pid=$!
while kill -0 $publish_pid && ! grep -q 'release 1' publish.log; do sleep 0.1; done
is_control || kill -STOP "${replica_pids[@]}"
started_at=$SECONDS
wait $publish_pid
exit_status=$? duration=$((SECONDS - started_at))
kill -CONT "${builder_pids[@]}" "${replica_pids[@]}"
((exit_status == 4 && duration <= 8)) || report_failure "publish exited $exit_status after $duration s: $(tail -n 2 publish.log)"
report_pass "publish exited 4 after $duration s"
