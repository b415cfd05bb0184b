#!/bin/bash
# Promise: O1 (SIGTERM stops a node gracefully).
# Trigger: a node's stderr is a file on a full file system. Its data directory is on another one, with free space.
# Expected: SIGTERM or SIGINT stops the node of each role.
# Got: the task that receives the signal panics on its log line, before it starts the shutdown. The node keeps running,
#   and ignores every later SIGTERM and SIGINT.
# CONTROL=1 leaves free space for the log files.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
mount_tmpfs "$WORK/logs" size=1m
roles=(log scheduler mirror builder)
for role in "${roles[@]}"; do stop_node "$role" 0 TERM; start_node "$role" 0 "$WORK/logs/$role.log"; done
for role in log scheduler mirror; do wait_until 30 is_healthy $role 0 || fail_setup "$role did not start"; done
sleep 3
# Padding each file to a whole page makes its next write need a new page.
is_control || { truncate -s %4096 "$WORK"/logs/*.log; head -c 2M /dev/zero >"$WORK/logs/filler" 2>/dev/null; }
for signal in TERM INT TERM; do
  for role in "${roles[@]}"; do kill -$signal "$(get_node_pid "$role" 0)" 2>/dev/null; done
  sleep 3
done
running_roles=()
for role in "${roles[@]}"; do is_running "$(get_node_pid "$role" 0)" && running_roles+=("$role"); done
[ ${#running_roles[@]} = 0 ] || report_bug "still running 9 s after SIGTERM, SIGINT and SIGTERM: ${running_roles[*]}"
report_pass "every node stopped"
