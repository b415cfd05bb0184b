#!/bin/bash
# Promise: C8 (an installed yanked version warns).
# Trigger: 4ae497b installed `demo`, and a yank with `+with.` covers that build. The current client upgrades to a release with the same build.
# Needs HEARTH_4AE497B.
# Expected: a warning and exit status 0.
# Seen: exit status 3.
# CONTROL=1 installs with the current client.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client.sh"
start_upgraded_network "$HEARTH_4AE497B" --operators 3
write_root_package
publish_version() {
  write_command_recipe demo "$1" 'echo tool >$out/tool; echo data >$out/data' 'outputs = { data = ["data"] }'
  publish_collection stable
}
publish_version 1
# The old client cannot read a home that the current one has used.
HEARTH_HOME=$WORK/other-home init_client --channel stable
HEARTH_HOME=$WORK/other-home run_setup_command install demo:data
yanked_version=1+with.$(hearth --home "$WORK/other-home" --json list | jq -r '.[0].output.id[:16]')
executable=$HEARTH_4AE497B
! is_control || executable=hearth
"$executable" -q install demo >/dev/null || fail_setup "install with $executable"
publish_version "$yanked_version"
run_publisher yank demo "$yanked_version" --channel stable --message faulty >/dev/null || fail_setup yank
publish_version 1
output=$(hearth upgrade 2>&1) || report_bug "upgrade exited $? for the installed build: ${output//$'\n'/ }"
report_pass "upgrade only warns"
