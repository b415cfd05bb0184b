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
