#!/bin/bash
# Promise: C9 (`sync` installs exactly hearth.toml from the locked release), V7 (a client accepts only the bound output).
# Trigger: a project has `tool` and `tool:doc` from a local run that did not reproduce the accepted `tool`. Another machine drops
#   `tool:doc` from hearth.toml and hearth.lock. The first runs `sync --locked`, without --build-locally.
# Expected: the project gets the accepted bytes, as on the machine that wrote hearth.lock.
# Seen: exit 0 with bytes that no operator has built.
# Cause: `find_installed` in crates/hearth-client/src/sync.rs exempts the project's own generations from
#   `may_have_diverging_sibling`, even if the locked roots no longer include the local output.
# CONTROL=1 lets the local run reproduce `tool`.
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network
publish_diverging_tool
mkdir "$WORK/project"; cd "$WORK/project" || fail_setup cd
printf 'channel = "stable"\npackages = ["tool", "tool:doc"]\n' >hearth.toml
run_setup_command sync --build-locally
printf 'channel = "stable"\npackages = ["tool"]\n' >hearth.toml
HEARTH_HOME=$WORK/other-home init_client; HEARTH_HOME=$WORK/other-home run_setup_command sync
run_setup_command sync --locked
actual=$(hearth shell --project cat /pkg/tool/data)
[ "$actual" = accepted ] || report_bug "sync --locked exited 0, and the project's tool holds '$actual' instead of 'accepted'"
report_pass "the project has the accepted bytes"
