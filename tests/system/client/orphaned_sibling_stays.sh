#!/bin/bash
# CI: required
# Promise: V7 (a client accepts only the bound output), S8 (an accepted package is installable), C5 (a pinned package stays).
# Trigger: a profile took `tool` from the local run of `tool:doc`, and the user removes `tool:doc`.
# Expected: the next command that needs `tool` restores the accepted bytes and reports the change, unless `tool` is pinned.
# Got: `upgrade` keeps the local bytes, and `install plugin` exits 3.
# shellcheck source=tests/system/lib/client_profiles.sh
. "$(dirname "$0")/../lib/client_profiles.sh"
start_diverging_client
for command in upgrade "install plugin"; do
  read -ra arguments <<<"$command --profile ${command% *}"
  install_diverging_tool "${arguments[@]: -2}"; run_setup_command remove tool:doc "${arguments[@]: -2}"
  output=$(hearth --json "${arguments[@]}") || report_bug "$command exited $?"
  assert_accepted "after $command" "${arguments[@]: -2}"
  [ "$(jq '.packages[] | select(.name == "tool").is_changed' <<<"$output")" = true ] || report_bug "$command did not report the change"
done
install_diverging_tool; run_setup_command pin tool; run_setup_command remove tool:doc; run_setup_command upgrade
[ "$(read_tool_data)" = diverging ] || report_bug "upgrade changed the pinned tool"
report_pass "only a pin keeps the local bytes"
