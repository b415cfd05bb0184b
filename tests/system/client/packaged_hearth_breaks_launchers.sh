#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a shell), C2 (an install changes no other package).
# Trigger: the collection has the `hearth` client as a package. The user installs it, has `eval "$(hearth env)"` in the
#   shell, and installs another package.
# Expected: every launcher keeps working.
# Got: all launchers are rewritten to `#!/pkg/hearth/bin/hearth`, which does not exist on the host. Every program of the
#   profile fails, including `hearth`, which comes first in $PATH.
# CONTROL=1 does not install the package `hearth`.
. "$(dirname "$0")/../lib/client.sh"
start_network
mkdir -p "$COLLECTION/sources/hearth/bin"; cp -L "$HEARTH_EXECUTABLE" "$COLLECTION/sources/hearth/bin/hearth"; write_import_recipe hearth 1
for name in tool other; do write_source_program $name/bin/$name "echo $name"; write_import_recipe $name 1; done
publish_collection stable
run_setup_command install tool
is_control || run_setup_command install hearth
eval "$(hearth env)"; hash -r
tool >/dev/null || fail_setup "the launcher does not work before the trigger"
run_setup_command install other
tool || report_bug "the launcher of tool exited $?; its first line is $(head -1 "$(type -P tool)")"
report_pass "the launcher works"
