#!/usr/bin/env bash
# Every log that a released binary wrote replays from raft/ alone to the root that it had cosigned.
set -euo pipefail
tests_directory=$(realpath "$(dirname "$0")/..")
# shellcheck source=tests/interop/lib/client.sh
source "$tests_directory/interop/lib/client.sh"
# shellcheck source=tests/interop/lib/nodes.sh
source "$tests_directory/interop/lib/nodes.sh"
enter_namespaces

for fixture in v1 v2 v3 v3-rules2 v3-rules3 v3-rules4; do
  mkdir "$HEARTH_TEST_DIRECTORY/$fixture"
  cd "$HEARTH_TEST_DIRECTORY/$fixture"
  tar -xf "$tests_directory/fixtures/$fixture.tar.xz"
  rm -r network/log-*/data/index
  start_nodes log
  mapfile -t checkpoint <checkpoint
  for address in $(list_addresses log); do
    wait_until curl -fsS "http://$address/checkpoint"
    root=$(python3 "$tests_directory/interop/lib/compute_root.py" "http://$address" "${checkpoint[1]}")
    [ "$root" = "${checkpoint[2]}" ] ||
      report_failure "replica $address replayed the log of $fixture to root $root, not ${checkpoint[2]}"
  done
  stop_nodes
done
