#!/bin/bash
# CI: required
# Promise: C17.
# Trigger: after `hearth link`, a script that lists ../lib with `find` is started through a symlink of another name.
# Expected: it finds its files.
# Seen: it finds none, because ../lib is a symlink.
# CONTROL=1 gives the symlink the program's name.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program tool/bin/tool 'find "$(dirname "$0")/../lib" -name "*.jar" -exec cat {} +'
write_source_file tool/lib/library.jar intact
write_import_recipe tool 1
publish_collection stable
run_setup_command install tool
link=$WORK/alias
! is_control || link=$WORK/tool
ln -s "$HEARTH_HOME/data/profiles/default/current/bin/tool" "$link"
run_in_private_root hearth -q link >/dev/null || fail_setup link
output=$(run_in_private_root "$link" 2>&1)
[ "$output" = intact ] || report_bug "the script printed '$output' instead of 'intact'"
report_pass "the script finds its files"
