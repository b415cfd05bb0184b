#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a shell, a symlink or a `#!` line).
# Trigger: plain use. A symlink of another name points to the launcher of a script that finds its files with `dirname "$0"`.
# Expected: the script finds its files, as with 4ae497b.
# Got: "profiles/default/aliases/tool/bin/tool/../share/data: No such file or directory".
# Cause: `create_command` in crates/hearth/src/commands/launch.rs executes the symlink of `create_alias`, whose directory has
#   none of the package's files.
# CONTROL=1 gives the symlink the program's name.
# shellcheck disable=SC2016
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network --operators 3
write_source_program tool/bin/tool 'cat "$(dirname "$0")/../share/data"'; write_source_file tool/share/data intact
write_import_recipe tool 1; publish_collection stable
run_setup_command install tool
link=$WORK/tool-1; is_control && link=$WORK/tool
ln -s "$HEARTH_HOME/data/profiles/default/current/bin/tool" "$link"
output=$("$link" 2>&1)
[ "$output" = intact ] || report_bug "$output"
report_pass "the script finds its files"
