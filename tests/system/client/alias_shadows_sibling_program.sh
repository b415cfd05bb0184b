#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a symlink).
# Trigger: `tool-wrapper` executes `$(dirname "$0")/tool`. The user links the wrapper's launcher as `tool`.
# Expected: the wrapper starts the package's `tool`, as with 4ae497b.
# Seen: it executes itself without end. This script's wrapper stops at a depth of 5.
# Cause: `create_alias` in crates/hearth-client/src/alias.rs puts the alias where the link to the sibling of that name belongs.
# CONTROL=1 names the symlink `other`.
# shellcheck source=tests/system/lib/client.sh disable=SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program tool/bin/tool 'echo started'
write_source_program tool/bin/tool-wrapper '[ $# -lt 5 ] || { echo "the wrapper executes itself"; exit 1; }
exec "$(dirname "$0")/tool" --option "$@"'
write_import_recipe tool 1; publish_collection stable
run_setup_command install tool
link=$WORK/tool; is_control && link=$WORK/other
ln -s "$HEARTH_HOME/data/profiles/default/current/bin/tool-wrapper" "$link"
output=$("$link" 2>&1)
[ "$output" = started ] || report_bug "$output"
report_pass "the wrapper starts tool"
