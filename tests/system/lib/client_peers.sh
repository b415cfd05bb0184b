# shellcheck shell=bash
# Shared set-up of the peer cases. Run them in a network namespace of their own.
# shellcheck source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/client.sh"
# Starts a network, installs `hello` in $WORK/peer, and writes the source $WORK/evidence-only, which has no blob.
prepare_peer() {
  start_network
  HEARTH_HOME=$WORK/peer init_client --channel stable
  HEARTH_HOME=$WORK/peer run_setup_command install hello
  sleep 2
  copy_mirror "$WORK/evidence-only"
  rm -r "$WORK/evidence-only/blobs"
}
run_in_peer_namespace() { nsenter --net --target "$NAMESPACE_PID" "$@"; }
# Creates the peer's network namespace. Its `eth0` (192.168.77.2) is connected to this namespace's `lan0` (192.168.77.1).
create_peer_namespace() {
  [ -z "$(ip -o address show scope global)" ] || fail_setup "this network namespace has an interface other than loopback"
  unshare --net sleep 600 &
  NAMESPACE_PID=$!; EXTRA_PIDS+=("$!")
  for _ in $(seq 100); do [ "$(readlink "/proc/$NAMESPACE_PID/ns/net")" != "$(readlink /proc/self/ns/net)" ] && break; sleep 0.1; done
  { ip link add lan0 type veth peer name eth0 netns "$NAMESPACE_PID" && ip address add 192.168.77.1/24 dev lan0 && ip link set lan0 up &&
    run_in_peer_namespace sh -ec 'ip link set lo up; ip link set eth0 up; ip address add 192.168.77.2/24 dev eth0'; } || fail_setup "veth pair"
}
# Starts `hearth share` in the peer's namespace, with the given arguments.
start_sharing() {
  nsenter --net --target "$NAMESPACE_PID" hearth --home "$WORK/peer" share "$@" >"$WORK/share.log" 2>&1 &
  EXTRA_PIDS+=("$!")
  for _ in $(seq 100); do grep -q Sharing "$WORK/share.log" && break; sleep 0.2; done
  grep -q Sharing "$WORK/share.log" || fail_setup "share: $(tail -1 "$WORK/share.log")"
  sleep 4
}
# Installs `hello` in a new home without mirrors, in up to three attempts. The arguments go to `hearth init`.
install_without_mirrors() {
  local home_directory; home_directory=$(mktemp -d -p "$WORK")
  HEARTH_HOME=$home_directory init_client --channel stable --no-mirrors --source "$WORK/evidence-only" "$@"
  for _ in 1 2 3; do
    no_proxy='192.168.77.0/24,10.9.9.0/24,fd77::/64' hearth -q --home "$home_directory" install hello >"$WORK/install.log" 2>&1 && return
  done
  return 1
}
get_install_error() { grep -m1 error "$WORK/install.log" | sed -E 's/[0-9a-f]{64}/ID/'; }
