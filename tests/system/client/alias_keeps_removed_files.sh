#!/bin/bash
# CI: required
# Promise: C17.
# Trigger: a script that opens ../tool-*.jar is started through a symlink of another name, before and after an upgrade that renames that file.
# Expected: it sees only the files of its version.
# Seen: the pattern also matches a dangling link to the earlier version's file.
# CONTROL=1 gives the symlink the program's name.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program tool/bin/tool 'cat "$(dirname "$0")"/../tool-*.jar'
link=$WORK/alias
! is_control || link=$WORK/tool
ln -s "$HEARTH_HOME/data/profiles/default/current/bin/tool" "$link"
for version in 1 2; do
  rm -f "$COLLECTION"/sources/tool/*.jar
  write_source_file "tool/tool-$version.jar" "version $version"
  write_import_recipe tool $version
  publish_collection stable
  run_setup_command install tool
  output=$("$link" 2>&1)
  [ "$output" = "version $version" ] || report_bug "version $version printed: ${output//$'\n'/ }"
done
report_pass "the script sees only the files of its version"
