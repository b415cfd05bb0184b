#!/usr/bin/env bash
# Tier: timed
# strace delays every fsync of every replica by longer than the election timeout, and the leader
# dies. The others must still elect a leader and acknowledge a release.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

work_directory=$(mktemp -d)
cd "$work_directory"
clean_up() {
  "$HEARTH" devnet down --directory network >/dev/null
  wait
  rm -rf "$work_directory"
}
trap clean_up EXIT
export HEARTH_HOME=home HEARTH_TRUST_FILE=network/trust.toml
export HEARTH_PUBLISHER_KEY_FILE=network/keys/publisher.key

get_pid() { jq ".nodes[$1].pid" network/devnet.json; }
get_term() { { "$HEARTH" replica status --json || true; } | jq 'map(.status.term) | max'; }

"$HEARTH" devnet up --directory network >/dev/null
for index in 0 1 2 3 4; do
  strace -f -p "$(get_pid $index)" -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=700ms \
    -o /dev/null 2>"strace-$index.log" &
  wait_until grep -q attached "strace-$index.log"
done
leader_index=$("$HEARTH" replica status --json | jq 'map(.status.role) | index("leader")')
initial_term=$(get_term)
kill -KILL "$(get_pid "$leader_index")"
wait_until "$HEARTH" promote stable staging
election_count=$(($(get_term) - initial_term))
echo "acknowledged after $election_count elections"
[ "$election_count" -le 15 ] || report_failure "the replicas deposed each other in $election_count elections"
