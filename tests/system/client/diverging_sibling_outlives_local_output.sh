#!/bin/bash
# Promise: V7 (a client accepts only the bound output), S8 (an accepted package is installable).
# Trigger: a profile took `tool` from the local run of `tool:doc`. The user removes `tool:doc`, and installs the accepted `plugin`,
#   which needs only the accepted `tool`.
# Expected: after `upgrade` and `install tool`, the install succeeds with the accepted `tool`.
# Got: exit 3, "other packages of the profile use another variant of tool, which does not reproduce".
# Cause: `plan_builds` in crates/hearth-client/src/local_build/plan.rs and `confirm_installed` in unchanged.rs keep the local
#   copy of an accepted output although the profile has no local output of that action any more.
# CONTROL=1 lets the local run reproduce `tool`.
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network
publish_diverging_tool
hearth -q install tool tool:doc --build-locally && run_setup_command remove tool:doc
run_setup_command install tool; run_setup_command upgrade
output=$(hearth -q install plugin 2>&1) || report_bug "install plugin exited $?: ${output%%$'\n'*}"
[ "$(hearth run plugin)" = accepted ] || report_bug "plugin does not get the accepted tool"
report_pass "plugin runs with the accepted tool"
