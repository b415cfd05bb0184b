#!/bin/bash
# CI: required
# Promise: C9 (with the closures present, `sync` needs no network).
# Trigger: a project has `tool` and `tool:doc`, both irreproducible. The user drops `tool:doc` and runs `sync` while the network is down.
# Expected: exit 0, from the project's own generation.
# Seen: exit 4.
# Cause: `find_installed` in crates/hearth-client/src/sync.rs rejects the project's generation if `has_incomplete_run`, even if no
#   output of that run is accepted.
# CONTROL=1 keeps `tool:doc`.
# shellcheck source=tests/system/lib/client.sh disable=SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_root_package date
write_command_recipe tool 1 'date +%s%N >$out/manual; date +%s%N >$out/data' 'skip_serial = true' 'outputs = { doc = ["manual"] }'
use_isolated_profile tool
publish_collection stable
mkdir "$WORK/project"; cd "$WORK/project" || fail_setup cd
printf 'channel = "stable"\npackages = ["tool", "tool:doc"]\n' >hearth.toml
run_setup_command sync --build-locally
run_setup_command devnet --directory "$NET" down
is_control || printf 'channel = "stable"\npackages = ["tool"]\n' >hearth.toml
hearth -q sync --build-locally >"$WORK/sync.log" 2>&1 || report_bug "offline sync exited $?: $(head -n 1 "$WORK/sync.log")"
report_pass "sync needed no network"
