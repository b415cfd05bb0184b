#!/bin/bash
# CI: required
# Promise: C9 (`sync` installs exactly hearth.toml from the locked release), V7 (a client accepts only the bound output).
# Trigger: a project's first `sync` takes `tool` and `tool:doc` from a local run that did not reproduce the accepted `tool`. The project
#   drops `tool:doc`.
# Expected: the project gets the accepted bytes.
# Seen: exit 0 with the bytes of the local run.
# Cause: `sync` marks every root as pinned, and `is_orphaned_sibling` in crates/hearth-client/src/local_build/siblings.rs exempts those.
# CONTROL=1 starts with a generation that has only `tool`.
# shellcheck source=tests/system/lib/client_profiles.sh
. "$(dirname "$0")/../lib/client_profiles.sh"
start_diverging_client
mkdir "$WORK/project"; cd "$WORK/project" || fail_setup cd
sync_project() { printf 'channel = "stable"\npackages = [%s]\n' "$1" >hearth.toml; run_setup_command sync --build-locally; }
! is_control || sync_project '"tool"'
sync_project '"tool", "tool:doc"'
sync_project '"tool"'
assert_accepted "after the project dropped tool:doc" --project
report_pass "the project has the accepted bytes"
