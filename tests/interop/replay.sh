#!/usr/bin/env bash
# Every log that a released binary wrote replays from raft/ alone to the root that it had cosigned.
set -euo pipefail
tests_directory=$(realpath "$(dirname "$0")/..")
# shellcheck source=tests/interop/lib/client.sh
source "$tests_directory/interop/lib/client.sh"
# shellcheck source=tests/interop/lib/nodes.sh
source "$tests_directory/interop/lib/nodes.sh"
require_program xz xz-utils
enter_namespaces

for version in 1 2 3; do
  mkdir "$HEARTH_TEST_DIRECTORY/v$version"
  cd "$HEARTH_TEST_DIRECTORY/v$version"
  tar -xf "$tests_directory/fixtures/v$version.tar.xz"
  rm -r network/log-{1,2,3}/data/index
  start_nodes log
  mapfile -t checkpoint <checkpoint
  for port in 7401 7402 7403; do
    wait_until curl -fsS "http://127.0.0.1:$port/checkpoint"
    root=$(python3 "$tests_directory/interop/lib/compute_root.py" "http://127.0.0.1:$port" "${checkpoint[1]}")
    [ "$root" = "${checkpoint[2]}" ] ||
      report_failure "replica $port replayed the version $version log to root $root, not ${checkpoint[2]}"
  done
  stop_nodes
done
