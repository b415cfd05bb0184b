#!/bin/bash
# CI: required
# Promise: V7 (a client accepts only the bound output), C5 (a pinned package stays), C9 (`sync` installs the locked release).
# Trigger: a local run does not reproduce `tool`. One profile has pinned it, and a project lists it without `tool:doc`.
# Expected: both have the accepted bytes.
# Got: the bytes of the local run.
# shellcheck source=tests/system/lib/client_profiles.sh
. "$(dirname "$0")/../lib/client_profiles.sh"
start_diverging_client
run_setup_command install --profile pinned tool; run_setup_command pin --profile pinned tool
hearth -q install --profile pinned tool:doc --build-locally
assert_accepted "in the profile with the pin" --profile pinned
mkdir "$WORK/project"; cd "$WORK/project" || fail_setup cd
write_project() { printf 'channel = "stable"\npackages = [%s]\n' "$1" >hearth.toml; }
write_project '"tool"'
HEARTH_HOME=$WORK/other-home init_client; HEARTH_HOME=$WORK/other-home run_setup_command sync
install_diverging_tool
run_setup_command sync --locked
assert_accepted "after the first sync" --project
write_project '"tool", "tool:doc"'; run_setup_command sync --build-locally
write_project '"tool"'; run_setup_command sync
assert_accepted "after the project dropped tool:doc" --project
report_pass "the pin and the project have the accepted bytes"
