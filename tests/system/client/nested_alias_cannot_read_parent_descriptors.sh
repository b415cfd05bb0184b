#!/bin/bash
# CI: required
# Promise: C17. Trigger: an ordinary user's installed program starts a script through a symlink of another name.
# Expected: the script can open `/proc/PID/fd/3` of its parent. Seen: EACCES, because it runs in a nested user namespace.
# CONTROL=1 gives the symlink the program's name.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program runner/bin/runner 'exec 3</dev/null; "$1" /proc/$$/fd/3; exit $?'
write_import_recipe runner 1
write_source_program tool/bin/tool 'cat "$1" 2>/dev/null && echo readable || echo denied'
write_import_recipe tool 1
publish_collection stable
chmod 755 "$WORK"; install -m 644 "$NET/trust.toml" "$WORK"; install "$HEARTH_EXECUTABLE" "$WORK"
mkdir -m 777 "$WORK/user"; export HEARTH_HOME=$WORK/user/home
run_unprivileged() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
run_unprivileged "$WORK/hearth" -q init --trust-file "$WORK/trust.toml" >/dev/null || fail_setup init
run_unprivileged "$WORK/hearth" -q install tool runner >/dev/null || fail_setup install
bin_directory=$HEARTH_HOME/data/profiles/default/current/bin link=$WORK/alias
! is_control || link=$WORK/tool
ln -s "$bin_directory/tool" "$link"
output=$(run_unprivileged "$bin_directory/runner" "$link") || fail_setup "the script did not start"
[ "$output" = readable ] || report_bug "access to the parent's descriptor: $output"
report_pass "the script read its parent's descriptor"
