#!/bin/bash
# CI: required
# Promise: C6 (`gc` deletes what only old generations need).
# Trigger: each of five versions of a program is started through a symlink of another name. Then `gc --keep 0` runs.
# Expected: at most one alias directory stays. Seen: one for each version, with a symlink for each program and package.
# CONTROL=1 gives the symlink the program's name.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
profile_directory=$HEARTH_HOME/data/profiles/default link=$WORK/alias
! is_control || link=$WORK/tool
ln -s "$profile_directory/current/bin/tool" "$link"
for version in {1..5}; do
  write_source_program tool/bin/tool "echo $version"
  write_import_recipe tool "$version"
  publish_collection stable
  run_setup_command install tool
  run_setup_command upgrade
  [ "$("$link")" = "$version" ] || fail_setup "version $version did not start"
done
run_setup_command gc --keep 0
alias_count=$(find "$profile_directory" -name alias | wc -l)
((alias_count <= 1)) || report_bug "$alias_count alias directories stay after gc"
report_pass "$alias_count alias directories stay after gc"
