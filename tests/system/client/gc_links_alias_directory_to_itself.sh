#!/bin/bash
# CI: required
# Promise: C6, C17. Trigger: a script that starts through a symlink of another name records its path. An upgrade and `gc`
# follow. Then the channel returns to the first version, and `upgrade` and `gc` run again.
# Expected: the recorded path starts the installed program. Seen: for about half of the names it fails with ELOOP.
# Cause: `remove_unused_aliases` replaces the successor, which it has just created, with a symlink to itself.
# CONTROL=1 publishes a third version instead of the first.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
install_version() {
  write_source_program tool/bin/tool 'echo "$0" # version '"$1"
  write_import_recipe tool "$1"
  publish_collection stable
  run_setup_command install tool
  run_setup_command upgrade
  run_setup_command gc --keep 0
}
install_version 1
recorded_paths=()
for name in alias{1..12}; do
  ln -s "$HEARTH_HOME/data/profiles/default/current/bin/tool" "$WORK/$name"
  recorded_paths+=("$("$WORK/$name")") || fail_setup "$name did not start"
done
install_version 2
if is_control; then install_version 3; else install_version 1; fi
failure_count=0
for path in "${recorded_paths[@]}"; do hearth -q run --program env tool "$path" >/dev/null || failure_count=$((failure_count + 1)); done
((failure_count == 0)) || report_bug "$failure_count of 12 recorded paths do not start the installed program"
report_pass "every recorded path starts the installed program"
