#!/bin/bash
# CI: required
# Promise: C15 (`search` and `diff` report an absence that the log confirms).
# Trigger: three of five replicas pause for the first 1.3 s of the command.
# Expected: exit 0.
# Seen: exit 4 after 1 s.
# CONTROL=1 pauses no replica.
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
run_setup_command install hello
mapfile -t pids < <(list_node_pids log | head -n 3)
failures=
for command in "search absent" "diff hello"; do
  read -ra arguments <<<"$command"
  is_control || kill -STOP "${pids[@]}"
  hearth -q "${arguments[@]}" & command_pid=$!
  sleep 1.3; kill -CONT "${pids[@]}"
  wait $command_pid || failures+="$command exited $?; "
done
[ -z "$failures" ] || report_bug "$failures"
report_pass "both commands waited for the log"
