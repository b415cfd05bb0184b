#!/bin/bash
# CI: required
# Promise: C9, and docs/developers.md: "If a generation of any profile has the locked closures from that release under that policy,
#   without a waiver, `sync` uses no network connection".
# Trigger: both outputs of `tool` are irreproducible. One checkout of a project has built them. A second checkout with the same
#   hearth.lock runs `sync --locked --build-locally` while the network is down.
# Expected: exit 0, from the first checkout's generation.
# Seen: exit 4.
# Cause: `may_have_diverging_sibling` in crates/hearth-client/src/sync.rs rejects every generation with a local run of several
#   outputs, even if none of them is accepted.
# CONTROL=1 gives `tool` one output.
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "$0")/../lib/client.sh"
start_network
write_root_package date
outputs='outputs = { doc = ["manual"] }'
! is_control || outputs=
write_command_recipe tool 1 "date +%s%N >\$out/manual; date +%s%N >\$out/data" 'skip_serial = true' "$outputs"
use_isolated_profile tool
publish_collection stable
mkdir "$WORK/first"; cd "$WORK/first" || fail_setup cd
printf 'channel = "stable"\npackages = ["tool"]\n' >hearth.toml
run_setup_command sync --build-locally
cp -r "$WORK/first" "$WORK/second"; cd "$WORK/second" || fail_setup cd
run_setup_command devnet --directory "$NET" down
hearth -q sync --locked --build-locally >"$WORK/sync.log" 2>&1 || report_bug "offline sync exited $?: $(head -n 1 "$WORK/sync.log")"
report_pass "sync needed no network"
