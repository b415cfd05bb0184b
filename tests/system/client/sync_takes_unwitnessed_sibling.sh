#!/bin/bash
# Promise: V7 (a client accepts only the bound output), B1, C9 (`sync` installs exactly the locked release), C7 (consent).
# Trigger: the default profile has `tool` and `tool:doc` from a local run that did not reproduce the accepted `tool`. A project
#   that lists only `tool` runs `sync --locked`, without --build-locally.
# Expected: the project gets the accepted bytes, as on the machine that wrote hearth.lock.
# Got: exit 0 with bytes that no operator has built.
# Cause: `find_installed` in crates/hearth-client/src/sync.rs copies any generation with the locked closure ids, and
#   `replace_diverging_siblings` keeps the accepted output's closure id for other bytes.
# CONTROL=1 lets the local run reproduce `tool`.
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network
publish_diverging_tool
mkdir "$WORK/project"; cd "$WORK/project" || fail_setup cd
printf 'channel = "stable"\npackages = ["tool"]\n' >hearth.toml
HEARTH_HOME=$WORK/other-home init_client; HEARTH_HOME=$WORK/other-home run_setup_command sync
hearth -q install tool tool:doc --build-locally
run_setup_command sync --locked
actual=$(hearth shell --project cat /pkg/tool/data)
[ "$actual" = accepted ] || report_bug "sync --locked exited 0, and the project's tool holds '$actual' instead of 'accepted'"
report_pass "the project has the accepted bytes"
