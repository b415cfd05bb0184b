#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a shell), C2 (an install changes no other package).
# Trigger: the `hearth` executable is replaced by a rename, as a system update does, while an install is running.
# Expected: every launcher keeps working.
# Got: the install exits 0, and all launchers execute "<path>/hearth (deleted)".
# CONTROL=1 does not replace the executable.
. "$(dirname "$0")/../lib/client.sh"
start_network
for name in tool other; do write_source_program $name/bin/$name "echo $name"; write_import_recipe $name 1; done
publish_collection stable
mkdir "$WORK/bin"; cp -L "$HEARTH_EXECUTABLE" "$WORK/bin/hearth"; cp "$WORK/bin/hearth" "$WORK/bin/hearth.new"
"$WORK/bin/hearth" -q install tool || fail_setup "install tool"
kill -STOP $(list_node_pids mirror)
"$WORK/bin/hearth" -q install other & install_pid=$!
sleep 0.5
is_control || mv "$WORK/bin/hearth.new" "$WORK/bin/hearth"
kill -CONT $(list_node_pids mirror)
wait $install_pid || fail_setup "install other"
output=$("$HEARTH_HOME/data/profiles/default/current/bin/tool" 2>&1) || report_bug "the launcher of tool exited $?: ${output//$WORK/}"
report_pass "the launcher works"
