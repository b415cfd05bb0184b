#!/usr/bin/env bash
# A network and a client that the released binary wrote open whole, their releases still install,
# and publishing again moves both to format version 2.
set -euo pipefail
tests_directory=$(realpath "$(dirname "$0")/..")
# shellcheck source=tests/interop/lib/client.sh
source "$tests_directory/interop/lib/client.sh"
# shellcheck source=tests/interop/lib/nodes.sh
source "$tests_directory/interop/lib/nodes.sh"
require_program xz xz-utils
enter_namespaces
export HEARTH_TRUST_FILE=network/trust.toml

tar -xf "$tests_directory/fixtures/v1.tar.xz"
"$HEARTH" --home client fsck
"$HEARTH" --home client run hello | grep -q 'version 1' || report_failure "the installed program does not run"
cp -r network/mirror-1/data static-mirror
"$HEARTH" --home static init --trust-file network/trust.toml --channel stable
"$HEARTH" --home static install hello --source static-mirror --no-mirrors

start_nodes log scheduler mirror builder
for port in 7401 7402 7403; do
  wait_until curl -fsS -o current "http://127.0.0.1:$port/checkpoint"
  diff <(head -n 3 checkpoint) <(head -n 3 current) || report_failure "replica $port derived other leaves"
done
"$HEARTH" --home client --json status --channel stable --wait --timeout 60 >status.json || true
jq -e --slurpfile old progress.json '.progress | contains($old[0])' status.json ||
  report_failure "the release's status changed: $(cat status.json)"
"$HEARTH" --home new init --trust-file network/trust.toml --channel stable
"$HEARTH" --home new install hello tool
expect_status 3 "$HEARTH" --home new install clock
grep -q disputed stderr.txt || report_failure "the dispute is no longer visible: $(cat stderr.txt)"
"$HEARTH" --home new diff timestamped

publish_recipes
"$HEARTH" --home client upgrade | grep -q hello || report_failure "the client did not move to the new release"
"$HEARTH" --home client rollback
"$HEARTH" --home client run hello
"$HEARTH" --home client audit --log
stop_nodes
for index in 1 2 3; do
  "$HEARTH" fsck log --config "network/log-$index/config.toml"
done
