#!/usr/bin/env bash
# The networks and the clients that released binaries wrote open whole, their releases still
# install, and publishing again moves both to the latest format version.
set -euo pipefail
tests_directory=$(realpath "$(dirname "$0")/..")
# shellcheck source=tests/interop/lib/client.sh
source "$tests_directory/interop/lib/client.sh"
# shellcheck source=tests/interop/lib/nodes.sh
source "$tests_directory/interop/lib/nodes.sh"
enter_namespaces
export HEARTH_TRUST_FILE=network/trust.toml HEARTH_PUBLISHER_KEY_FILE=network/keys/publisher.key

compare_checkpoints() {
  local address
  for address in $(list_addresses log); do
    wait_until curl -fsS -o current "http://$address/checkpoint"
    diff <(head -n 3 checkpoint) <(head -n 3 current) || report_failure "replica $address derived other leaves"
  done
}

# Checks what every fixture holds, and leaves the network of fixture "$1" running. Its stable
# release has "$2" yanked packages that its binary counted as installable.
open_fixture() {
  tar -xf "$tests_directory/fixtures/$1.tar.xz"
  "$HEARTH" --home client fsck
  [[ $("$HEARTH" --home client run hello) == *"version ${1:1:1}" ]] || report_failure "the installed program does not run"
  cp -r network/mirror-1/data static-mirror
  "$HEARTH" --home static init --trust-file network/trust.toml --channel stable
  "$HEARTH" --home static install hello --source static-mirror --no-mirrors

  # No node appends to an old log, but for the builders' records of an unfinished version 2 action.
  start_nodes log scheduler mirror
  [ "$1" = v2 ] || start_nodes builder
  "$HEARTH" --home client --json status --channel stable --wait --timeout 60 >status.json || true
  jq -e --slurpfile old progress.json --argjson yanked_count "$2" \
    '.progress | contains($old[0] | .installable_count -= $yanked_count | .yanked_count += $yanked_count)' status.json ||
    report_failure "the release's status changed: $(cat status.json)"
  compare_checkpoints
  [ "$1" = v1 ] || start_nodes builder
  "$HEARTH" --home new init --trust-file network/trust.toml --channel stable
  "$HEARTH" --home new install hello
  "$HEARTH" --home new diff timestamped
}

# Requires that "$2"... is refused with a message that matches "$1".
expect_refusal() {
  expect_status 3 "${@:2}"
  grep -q "$1" stderr.txt || report_failure "${*:2} does not say '$1': $(cat stderr.txt)"
}

check_v1() {
  "$HEARTH" --home new install tool
  expect_refusal disputed "$HEARTH" --home new install clock
}

check_v2() {
  expect_refusal yanked "$HEARTH" --home new install tool
  "$HEARTH" --home new install clock --build-locally
  # A drawn action finishes under its own rule. One without a draw waits for a new release.
  "$HEARTH" --home staging init --trust-file network/trust.toml --channel staging
  wait_until "$HEARTH" --home staging install unfinished
  expect_status 3 "$HEARTH" --home staging status --wait --timeout 60
  expect_refusal 'older format' "$HEARTH" --home publisher promote staging stable
  "$HEARTH" --home publisher publish staging-recipes --channel staging --wait --timeout 120
  wait_until "$HEARTH" --home staging install waiting
}

check_v3() {
  expect_refusal yanked "$HEARTH" --home new install tool
  "$HEARTH" --home new install clock --build-locally
  # The format is the latest, so only a changed recipe gets a new action.
  sed -i 's/version = "2"/version = "3"/; s/output_bytes = 100/output_bytes = 101/' recipes/all.toml
}

check_v3_rules2() {
  check_v3
  "$HEARTH" --home staging init --trust-file network/trust.toml --channel staging
  "$HEARTH" --home staging install serial-1 serial-2
  "$HEARTH" --json replica status | jq -e 'all(.. | .voter_ids? // empty; . == [1, 2, 4])' ||
    report_failure "the replicas lost their membership"
}

check_v3_rules3() {
  check_v3_rules2
}

check_v3_rules4() {
  check_v3_rules2
}

read_action_id() {
  "$HEARTH" --home "$1" --json why hello | jq -er .action
}

publish_again() {
  local old_action
  old_action=$(read_action_id new)
  publish_recipes
  if [[ $1 == v3* ]]; then
    # Its changed recipes give other bytes to the yanked version that the client has.
    expect_refusal 'did not upgrade tool: tool 0 is yanked' "$HEARTH" --home client upgrade
    "$HEARTH" --home client upgrade tool --allow-yanked
  fi
  "$HEARTH" --home client upgrade
  "$HEARTH" --home client run hello
  [ "$(read_action_id client)" != "$old_action" ] || report_failure "the new release adopted an older draw"
  "$HEARTH" --home client rollback
  "$HEARTH" --home client run hello
  "$HEARTH" --home pinned init --trust-file network/trust.toml --channel stable
  "$HEARTH" --home pinned install hello --release 1
  "$HEARTH" --home client audit --log
  stop_nodes
  for config in network/log-*/config.toml; do
    "$HEARTH" fsck log --config "$config"
  done
}

declare -A yanked_counts=([v2]=1)
for fixture in v1 v2 v3 v3-rules2 v3-rules3 v3-rules4; do
  mkdir "$HEARTH_TEST_DIRECTORY/$fixture"
  cd "$HEARTH_TEST_DIRECTORY/$fixture"
  open_fixture "$fixture" "${yanked_counts[$fixture]:-0}"
  "check_${fixture/-/_}"
  publish_again "$fixture"
done
