#!/bin/bash
# Reports: etcd-io/etcd#10575 and #7798. Promises: O1 (five replicas survive two failures), L5.
# Trigger: the site of one replica and one mirror is down together with its DNS zone, so lookups of its name time out. The resolver has
#   glibc's default timeouts, three name servers and one search domain. Releases of 100 small packages are published in turn.
# Expected: the other four replicas keep serving. No release takes over 8 s longer than the fastest.
# Got: every request to the absent replica starts its own getaddrinfo, which outlives the request. They occupy all 512
#   blocking threads of the leader, on which it also applies entries, and the log stalls.
# CONTROL=1 keeps the name resolvable, and drops all packets to the absent replica.
. "$(dirname "$0")/../lib/host_environment.sh"
[ "$(readlink /proc/self/ns/mnt)" = "${PRIVATE_MOUNT_NAMESPACE:-}" ] ||
  { unshare --mount sh -c 'PRIVATE_MOUNT_NAMESPACE=$(readlink /proc/self/ns/mnt) exec "$0"' "$0"; exit; }
start_in_background python3 -c '
import socket, time
name_server = socket.socket(type=socket.SOCK_DGRAM); name_server.bind(("0.0.0.0", 53)); time.sleep(280)'
printf 'nameserver 127.0.0.%s\n' 1 2 3 >"$WORK/resolv.conf"; echo 'search operator.test' >>"$WORK/resolv.conf"
echo '127.0.0.1 localhost healthy.test site.test' >"$WORK/hosts"; echo 'hosts: files dns' >"$WORK/nsswitch.conf"
for name in resolv.conf hosts nsswitch.conf; do mount --bind "$WORK/$name" /etc/$name || fail_setup "cannot mount $name"; done
start_network --operators 3
replica_url=$(get_node_field log 4 url); mirror_url=$(get_node_field mirror 2 url)
nodes=("log 0" "log 1" "log 2" "log 3" "scheduler 0")
for node in "${nodes[@]}"; do
  stop_node $node TERM
  for url in $(jq -r '.nodes[] | select(.role == "log" or .role == "mirror").url' "$NET/devnet.json"); do
    host=healthy.test; [[ $url = "$replica_url" || $url = "$mirror_url" ]] && host=site.test
    add_url_override $node "$url" "${url/127.0.0.1/$host}"
  done
  start_node $node; wait_until 30 is_healthy $node || fail_setup "$node did not recover"
done
stop_node log 4; stop_node mirror 2
nft "add table ip site; add chain ip site input { type filter hook input priority 0; }
  add rule ip site input tcp dport { ${replica_url##*:}, ${mirror_url##*:} } drop" || fail_setup nft
# Publishes version $1 of ten chains of ten packages, and sets `duration`.
publish_version() {
  local index started_at=$SECONDS
  for index in $(seq 100); do
    printf '[[package]]\nname = "p%s"\nversion = "%s"\nsynthetic = { cpu_ms = 0, output_bytes = 100 }\n' "$index" "$1"
    [ "$index" -le 10 ] || echo "runtime_dependencies = [\"p$((index - 10))\"]"
  done >"$COLLECTION/packages.toml"
  try_publish 60; local exit_status=$?; duration=$((SECONDS - started_at)); return $exit_status
}
list_thread_counts() { for node in "${nodes[@]}"; do ls "/proc/$(get_node_pid $node)/task" | wc -l; done | xargs; }
sleep 3; publish_version warm-up && publish_version 0 || fail_setup "publish: $(cat "$WORK/publish.log")"; min_duration=$duration
is_control || echo '127.0.0.1 localhost healthy.test' >"$WORK/hosts"
deadline=$((SECONDS + 160)) version=0 max_duration=0
while [ $SECONDS -lt $deadline ]; do
  publish_version $((++version)) || report_bug "release $version failed after $duration s: $(head -1 "$WORK/publish.log")"
  thread_count=$(list_thread_counts | xargs -n1 | sort -n | tail -1)
  echo "release $version took $duration s; the replicas and the scheduler have $(list_thread_counts) threads"
  # The thread count tells this stall from one of a busy machine.
  [ $duration -le $((min_duration + 8)) ] || [ "$thread_count" -lt 480 ] ||
    report_bug "release $version took $duration s, against $min_duration s for the fastest release; one node has $thread_count threads"
  min_duration=$((duration < min_duration ? duration : min_duration))
  max_duration=$((duration > max_duration ? duration : max_duration))
done
report_pass "$version releases, each within $max_duration s"
