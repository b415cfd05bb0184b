#!/bin/bash
# Report: etcd-io/etcd#22326. Promise: O1 (five replicas survive two failures).
# Trigger: the reader of one follower's stderr stops, so the pipe is full. Later the leader pauses for 3 s, which causes
#   an election. That repeats up to 25 times, since the affected follower wins about one election in four. The pipe is
#   drained between the attempts.
# Expected: the four healthy replicas serve an append after each election.
# Got: the affected replica blocks on its log line before it publishes its new role. Its Raft core still wins elections
#   and sends heartbeats, while it answers every append with 421, "not the leader". The log stops until the pipe is read.
# CONTROL=1 keeps the reader running.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
mkfifo "$WORK/stderr.fifo"
start_in_background sh -c 'trap "" HUP; exec cat <>"$1" >/dev/null' sh "$WORK/stderr.fifo"; reader_pid=${EXTRA_PIDS[-1]}
leader_index=$(get_leader_index) || fail_setup "no leader"; follower_index=$((leader_index == 0 ? 1 : 0))
stop_node log $follower_index TERM; start_node log $follower_index "$WORK/stderr.fifo"
wait_until 30 is_healthy log $follower_index || fail_setup "the replica did not restart"
for election in $(seq 25); do
  kill -CONT "$reader_pid"; sleep 1
  leader_index=$(get_leader_index) || continue
  is_control || [ "$leader_index" = "$follower_index" ] ||
    { kill -STOP "$reader_pid"; dd if=/dev/zero of="$WORK/stderr.fifo" bs=1 count=100000 oflag=nonblock 2>/dev/null; }
  leader_pid=$(get_node_pid log "$leader_index"); kill -STOP "$leader_pid"; sleep 3; kill -CONT "$leader_pid"
  write_synthetic_recipe small "$election"
  wait_until 30 run_publisher publish "$COLLECTION" --channel stable >"$WORK/publish.log" 2>&1 && continue
  hearth replica status
  report_bug "all five replicas run, and no append succeeded for 30 s after election $election: $(grep '^error' "$WORK/publish.log" | tail -1)"
done
report_pass "an append succeeded after each of 25 elections"
