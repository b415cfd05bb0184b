#!/bin/bash
# CI: required
# Promise: C17. Trigger: an installed program drops root's capabilities and starts a script through a symlink of another name.
# Expected: the script starts, because `/pkg` has its packages already.
# Seen: the launcher enters a user namespace, cannot write `uid_map` and fails. CONTROL=1 gives the symlink the program's name.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program runner/bin/runner 'exec setpriv --bounding-set=-all --inh-caps=-all "$@"'
write_import_recipe runner 1
write_source_program tool/bin/tool 'echo started'
write_import_recipe tool 1
publish_collection stable
run_setup_command install tool runner
bin_directory=$HEARTH_HOME/data/profiles/default/current/bin link=$WORK/alias
! is_control || link=$WORK/tool
ln -s "$bin_directory/tool" "$link"
output=$("$bin_directory/runner" "$link" 2>&1) || report_bug "exit status $?: $output"
report_pass "the script started"
