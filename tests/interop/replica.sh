#!/usr/bin/env bash
# Follows docs/recovery.md on a running network: a replica is lost permanently while all others
# restart, is declared lost, and is replaced by one whose disk then fills up.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

work_directory=$(mktemp -d)
devnet=$work_directory/devnet
declare -A pids
stop_nodes() {
  [ $? = 0 ] || "$HEARTH" replica status >&2 || true
  kill "${pids[@]}" 2>/dev/null || true
  wait
  "$HEARTH" devnet down --directory "$devnet" >/dev/null || true
  rm -rf "$work_directory"
}
trap stop_nodes EXIT

check_status() { "$HEARTH" replica status --json | jq -e "$1"; }
start_replica() {
  "$HEARTH" node log --config "$devnet/nodes/log-$1/config.toml" 2>"$work_directory/log-$1.log" &
  pids[$1]=$!
}
publish_package() {
  mkdir -p "$work_directory/collection"
  printf '[[package]]\nname = "%s"\nversion = "1"\nsynthetic = { cpu_ms = 0, output_bytes = 100 }\n' "$1" \
    >"$work_directory/collection/$1.toml"
  "$HEARTH" publish --channel staging --key-file "$devnet/keys/publisher.key" "$work_directory/collection"
  "$HEARTH" status --channel staging --wait --timeout 120
}

"$HEARTH" devnet up --directory "$devnet" >/dev/null
export HEARTH_TRUST_FILE=$devnet/trust.toml HEARTH_HOME=$work_directory/home
publish_package before

for pid in $(jq '.nodes[] | select(.role == "log") | .pid' "$devnet/devnet.json"); do
  kill -KILL "$pid"
  wait_until has_exited "$pid"
done
lost=$devnet/nodes/log-4
rm -rf "$lost/data" "$lost/node.key"
for index in 0 1 2 3; do start_replica "$index"; done
wait_until check_status '.[:4] | all(.status.waiting_for | contains("replica 5"))'
"$HEARTH" replica declare-lost 5 --data-directory "$devnet/nodes/log-2/data"
wait_until check_status 'any(.status.role == "leader")'

keys=$("$HEARTH" key generate --replica "$lost/node.key")
url=$(jq -r '[.nodes[] | select(.role == "log")][4].url' "$devnet/devnet.json")
proposal=$work_directory/proposal
"$HEARTH" replica replace 5 --url "$url" --keys "$keys" --output "$proposal"
for index in 0 1 2; do
  "$HEARTH" proposal sign "$proposal" --key "$devnet/nodes/log-$index/node.key"
done
"$HEARTH" proposal submit "$proposal"
start_replica 4
wait_until check_status 'all(.status.voter_ids == [1, 2, 3, 4, 6])'

# A file size limit makes writes fail as a full disk does. The replica must stop, not acknowledge.
kill "${pids[4]}"
wait "${pids[4]}"
trap '' XFSZ
start_replica 4
wait_until check_status 'all(.status.role | . == "leader" or . == "follower")'
prlimit --pid "${pids[4]}" --fsize="$(($(stat -c %s "$lost"/data/raft/*.segment) + 100))"
publish_package during
wait_until has_exited "${pids[4]}"
grep 'File too large' "$work_directory/log-4.log"
start_replica 4
wait_until check_status 'all(.status.role | . == "leader" or . == "follower")'

# Every majority now includes the new replica.
kill "${pids[0]}" "${pids[1]}"
publish_package after
"$HEARTH" init --trust-file "$devnet/trust.toml" --channel staging
wait_until "$HEARTH" install before during after
echo "a lost replica was declared, replaced and recovered from a failed write"
