#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a shell).
# Trigger: the user cannot search an ancestor of the working directory, as after `sudo -u NAME` in another user's home.
# Expected: the program starts, as the host's programs do.
# Got: exit 126.
# CONTROL=1 makes the ancestor searchable.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_program tool/bin/tool 'cat document'; write_import_recipe tool 1; publish_collection stable
chmod 755 "$WORK"; install -m 644 "$NET/trust.toml" "$WORK/trust.toml"; install -m 755 "$HEARTH_EXECUTABLE" "$WORK/hearth"
mkdir -m 777 "$WORK/user"; export HEARTH_HOME=$WORK/user/home
run_unprivileged() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
{ run_unprivileged "$WORK/hearth" -q init --trust-file "$WORK/trust.toml" && run_unprivileged "$WORK/hearth" -q install tool; } >/dev/null || fail_setup install
mkdir -p "$WORK/private/project"; cd "$WORK/private/project"; echo text >document
is_control || chmod 700 "$WORK/private"
run_unprivileged cat document >/dev/null || fail_setup "the host's cat"
output=$(run_unprivileged "$WORK/hearth" run tool 2>&1) || report_bug "run exited $?: $(head -1 <<<"${output//$WORK/}")"
report_pass "the program runs"
