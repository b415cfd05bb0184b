#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a symlink).
# Trigger: a script reads `$(dirname "$0")/../*.conf`, and starts through a symlink of another name. An upgrade renames that file.
# Expected: the script sees the files of version 2, as with 4ae497b.
# Seen: it also sees a dangling link for the file of version 1, and fails, also after `gc`.
# Cause: `create_alias` in crates/hearth-client/src/alias.rs uses one directory for every version, and only adds links to it.
# CONTROL=1 does not start version 1.
# shellcheck source=tests/system/lib/client.sh disable=SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program tool/bin/tool 'cat "$(dirname "$0")"/../*.conf'; write_source_file tool/tool-1.conf intact
write_import_recipe tool 1; publish_collection stable
run_setup_command install tool
ln -s "$HEARTH_HOME/data/profiles/default/current/bin/tool" "$WORK/other"
is_control || "$WORK/other"
mv "$COLLECTION"/sources/tool/tool-{1,2}.conf; write_import_recipe tool 2; publish_collection stable
run_setup_command upgrade; run_setup_command gc --keep 0
output=$("$WORK/other" 2>&1) || report_bug "version 2 exited $?: ${output//$'\n'/ }"
report_pass "the script sees only its own files"
