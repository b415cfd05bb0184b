#!/bin/bash
# CI: required
# Promise: C5 (a pinned package stays).
# Trigger: a package is pinned, `init --force` selects another network, and the user runs `upgrade`.
# Expected: the pinned package keeps its bytes.
# Got: exit 0, and it is replaced by whatever the other network's release with the same sequence number holds.
# CONTROL=1 runs `init --force` with the same network.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 5; publish_collection stable
run_setup_command install library
run_setup_command pin library
if ! is_control; then
  hearth -q devnet --directory "$NET" down >/dev/null; rm -rf "$WORK/publisher"
  hearth -q devnet --directory "$NET" up >/dev/null 2>&1 || fail_setup "second network"
fi
write_synthetic_recipe library 1; publish_collection stable
write_synthetic_recipe library 6; publish_collection stable
init_client --force --channel stable
hearth upgrade; upgrade_status=$?
version=$(hearth --json list | jq -r '.[0].version')
[ "$version" = 5 ] || report_bug "upgrade exited $upgrade_status and changed the pinned library from 5 to $version"
report_pass "the pinned library stays at $version"
