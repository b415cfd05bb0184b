#!/usr/bin/env bash
# strace makes every fsync of three of the five replicas fail. Nothing is acknowledged, those
# replicas stop, and after a restart the log has everything that it had before.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

work_directory=$(mktemp -d)
cd "$work_directory"
restarted_pids=()
clean_up() {
  kill "${restarted_pids[@]}" 2>/dev/null || true
  "$HEARTH" devnet down --directory network >/dev/null
  wait
  rm -rf "$work_directory"
}
trap clean_up EXIT
export HEARTH_HOME=home HEARTH_TRUST_FILE=network/trust.toml
export HEARTH_PUBLISHER_KEY_FILE=network/keys/publisher.key

get_pid() { jq ".nodes[$1].pid" network/devnet.json; }

"$HEARTH" devnet up --directory network >/dev/null
"$HEARTH" init --trust-file network/trust.toml --channel stable
"$HEARTH" install editor

for index in 0 1 2; do
  strace -f -p "$(get_pid $index)" -e trace=fsync,fdatasync -e inject=fsync,fdatasync:error=EIO \
    -o /dev/null 2>"strace-$index.log" &
  wait_until grep -q attached "strace-$index.log"
done
if "$HEARTH" promote stable staging; then
  report_failure "a release was acknowledged although no majority could fsync it"
fi

for index in 0 1 2; do
  wait_until has_exited "$(get_pid $index)"
  grep -q 'Input/output error' "network/nodes/log-$index/node.log" || report_failure "replica $index gave no cause"
  "$HEARTH" node log --config "network/nodes/log-$index/config.toml" 2>/dev/null &
  restarted_pids+=($!)
done
wait_until "$HEARTH" promote stable staging
# The replay checks the log against the checkpoint that the install stored.
"$HEARTH" audit --log
"$HEARTH" install --channel staging viewer
