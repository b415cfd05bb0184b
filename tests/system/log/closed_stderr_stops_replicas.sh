#!/bin/bash
# Promise: O1 (five replicas survive two failures).
# Trigger: each replica's stderr is a pipe whose reader has exited, as after a restart of a log collector. The log keeps
#   working and /health is ok. Later one replica, the leader, is killed.
# Expected: the other four elect a leader, and a publication succeeds.
# Got: each of the four panics on the line that reports the election and exits with status 101. The log is down.
# CONTROL=1 keeps the pipe's reader.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
mkfifo "$WORK/stderr.fifo"
start_in_background sh -c 'exec cat <>"$1" >/dev/null' sh "$WORK/stderr.fifo"; reader_pid=${EXTRA_PIDS[-1]}
for index in 0 1 2 3 4; do stop_node log $index TERM; done
for index in 0 1 2 3 4; do start_node log $index "$WORK/stderr.fifo"; done
for index in 0 1 2 3 4; do wait_until 30 is_healthy log $index || fail_setup "replica $index did not recover"; done
write_synthetic_recipe small 1; publish_collection
is_control || kill "$reader_pid"
sleep 2
leader_index=$(get_leader_index) && stop_node log "$leader_index"
sleep 6
running_count=0
for index in 0 1 2 3 4; do is_running "$(get_node_pid log $index)" && running_count=$((running_count + 1)); done
[ "$running_count" -ge 4 ] || report_bug "$running_count of 5 replicas are running 6 s after the leader alone was killed"
write_synthetic_recipe small 2
try_publish 60 || report_bug "publish failed after the leader alone was killed: $(tail -1 "$WORK/publish.log")"
report_pass "four replicas are running, and a publication succeeded"
