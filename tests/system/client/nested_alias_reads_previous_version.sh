#!/bin/bash
# CI: required
# Promise: C17.
# Trigger: a program that was started through a symlink of another name outlives an upgrade of its package. It then starts another
# installed program, which starts that symlink again.
# Expected: version 2 of the program reads ../lib of version 2.
# Seen: it reads ../lib of version 1, which the first launch has mounted on the alias directory.
# CONTROL=1 gives the symlink the program's name.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client.sh"
publish_version() {
  write_source_program tool/bin/tool '[ $# = 0 ] || exec "$@"; echo "program '"$1"', library $(cat "$(dirname "$0")/../lib/version")"'
  write_source_file tool/lib/version "$1"
  write_import_recipe tool "$1"
  publish_collection stable
}
start_network --operators 3
write_source_program runner/bin/runner 'exec "$@"'
write_import_recipe runner 1
publish_version 1
run_setup_command install tool runner
bin_directory=$HEARTH_HOME/data/profiles/default/current/bin link=$WORK/alias
! is_control || link=$WORK/tool
ln -s "$bin_directory/tool" "$link"
publish_version 2
output=$("$link" sh -c 'hearth -q upgrade >/dev/null && "$@"' sh "$bin_directory/runner" "$link" 2>&1)
[[ $output == "program 2"* ]] || fail_setup "$output"
[ "$output" = "program 2, library 2" ] || report_bug "the program printed '$output'"
report_pass "$output"
