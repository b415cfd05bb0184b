#!/bin/bash
# CI: skipped, it starts a network for a minor bug
# Promise: docs/commands.md: `build` builds "exactly as a builder would".
# Trigger: a key rotation has moved the channel to a new trust domain.
# Expected: `build --json` prints the action id that `status` prints for the same recipe.
# CONTROL=1 rotates no key.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_replacements.sh"
start_network --operators 3
key_file=$NET/keys/publisher.key
if ! is_control; then
  rotate_publisher_key stable
  key_file=$WORK/rotated.key
fi
write_synthetic_recipe tool 1
run_publisher_setup publish "$COLLECTION" --channel stable --key "$key_file" --wait --timeout 120
expected=$(run_publisher --json status tool --channel stable | jq -er .package.action) || fail_setup "hearth status"
actual=$(run_publisher --json build "$COLLECTION" tool --channel stable | jq -er '.[0].action') || fail_setup "hearth build"
[ "$actual" = "$expected" ] || report_bug "build prints the action $actual, and status $expected"
report_pass "both print the action $actual"
