#!/bin/bash
# CI: skipped, it is an open bug
# Promise: if machines share a home and have `hearth` at different paths, a launcher tries the paths of up to 8 machines (docs/developers.md).
# Trigger: two machines, here mount and UTS namespaces, have `hearth` at the same path, and both have run `hearth env`. The first one then moves
#   its executable, as from /usr/bin to /usr/local/bin, and runs `hearth env`. The home had recorded the path only for the first machine.
# Expected: the launchers still work on the second machine. Got: exit status 127. CONTROL=1 starts with different paths.
# shellcheck disable=SC2016
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
second_directory=bin; is_control && second_directory=sbin
mkdir "$WORK/usr"
install -D "$HEARTH_EXECUTABLE" "$WORK/first/bin/hearth"; install -D "$HEARTH_EXECUTABLE" "$WORK/second/$second_directory/hearth"
# Runs a command on machine $1, whose directory appears at $WORK/usr.
run_on_machine() { unshare --mount --uts sh -ec 'hostname "$2"; mount --bind "$1/$2" "$1/usr"; shift 2; exec "$@"' sh "$WORK" "$@"; }
launcher=$HEARTH_HOME/data/profiles/default/current/bin/hello
{ run_on_machine first "$WORK/usr/bin/hearth" -q install hello && run_on_machine first "$WORK/usr/bin/hearth" env &&
  run_on_machine second "$WORK/usr/$second_directory/hearth" env && run_on_machine second "$launcher"; } >/dev/null || fail_setup "the first logins"
mkdir "$WORK/first/local"; mv "$WORK/first/bin" "$WORK/first/local"
{ run_on_machine first "$WORK/usr/local/bin/hearth" env && run_on_machine first "$launcher"; } >/dev/null || fail_setup "the login after the move"
output=$(run_on_machine second "$launcher" 2>&1) || report_bug "after the first machine's move, the second one's launcher exits $?: ${output##*/bin/}"
report_pass "the launcher works on both machines"
