#!/bin/bash
# CI: required
# Promise: launchers work however they are started, and `hearth env` updates them after a move (docs/developers.md).
# Trigger: one machine. The user installs with the downloaded `hearth`, copies it to a directory on another disk or below another entry of `/`,
#   and runs `hearth env`. Both paths stay recorded, so each launcher is now a script of /bin/sh.
# Expected: a program gets its caller's environment. Got: dash drops `spring.profiles.active`, `INPUT_DRY-RUN` and exported Bash functions.
#   CONTROL=1 deletes the download.
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
install -D "$(type -P printenv)" "$COLLECTION/sources/tool/bin/tool"; write_import_recipe tool 1; publish_collection staging
mount_tmpfs "$WORK/downloads" size=512m; cp "$HEARTH_EXECUTABLE" "$WORK/downloads/hearth"
"$WORK/downloads/hearth" -q install tool --channel staging >/dev/null || fail_setup "install with the downloaded executable"
is_control && rm "$WORK/downloads/hearth"
eval "$(hearth env)"
count_variables() { env spring.profiles.active=test INPUT_DRY-RUN=true 'BASH_FUNC_module%%=() { :; }' "$@" | grep -cE '^(spring\.|INPUT_DRY|BASH_FUNC_module)'; }
[ "$(count_variables hearth run tool)" = 3 ] || fail_setup "hearth run drops a variable"
variable_count=$(count_variables tool)
[ "$variable_count" = 3 ] || report_bug "the launcher passes $variable_count of 3 variables to its program"
report_pass "the launcher passes 3 of 3 variables"
