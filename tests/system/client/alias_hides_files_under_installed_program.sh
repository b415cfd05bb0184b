#!/bin/bash
# Promise: C17. Trigger: an installed program, such as `make`, starts a script through a symlink of another name.
# Expected: `find "$(dirname "$0")/../lib"` finds the script's file. Seen: it finds none.
# CONTROL=1 starts the symlink directly.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program runner/bin/runner 'exec "$@"'
write_import_recipe runner 1
write_source_program tool/bin/tool 'find "$(dirname "$0")/../lib" -type f | wc -l'
write_source_file tool/lib/module 1
write_import_recipe tool 1
publish_collection stable
run_setup_command install tool runner
bin_directory=$HEARTH_HOME/data/profiles/default/current/bin
ln -s "$bin_directory/tool" "$WORK/alias"
runner=$bin_directory/runner; is_control && runner='env'
file_count=$("$runner" "$WORK/alias") || fail_setup "the script did not start"
[ "$file_count" = 1 ] || report_bug "the script found $file_count files"
report_pass "the script found its file"
