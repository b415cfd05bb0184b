#!/usr/bin/env bash
# Tier: timed
# Checks that honest mirrors are not refused behind a 1 Mbit/s link, in a network namespace.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

if [ "${1:-}" != --in-namespace ]; then
  exec unshare --net bash "$0" --in-namespace
fi
work_directory=$(mktemp -d)
pids=()
trap 'kill "${pids[@]}" || true; rm -rf "$work_directory"' EXIT

ip link set lo up mtu 1500
"$HEARTH_BENCH" crowd "$work_directory" --prepare-only --operator-count 5 --closure-length 30 \
  --profile-count 1 --size-factor 0.1
for port in 7001 7002 7003; do
  "$HEARTH_BENCH" mirror "$work_directory" --listen "127.0.0.1:$port" >/dev/null &
  pids+=($!)
done
tc qdisc add dev lo root tbf rate 1mbit burst 16k latency 300ms
"$HEARTH_BENCH" fetch "$work_directory" --without-batches --source=http://127.0.0.1:700{1,2,3}
