#!/bin/bash
# CI: skipped, it is slow
# Promise: installed programs run offline, and `hearth env` updates the launchers after a move (docs/developers.md).
# Trigger: the user ran `hearth` once from a network mount, and has used a local copy since. The mount's server stops answering.
# Expected: `env`, `run` and `remove` end, because nothing that they need is on that mount. Got: each waits for it. CONTROL=1 never runs that copy.
# The script needs /dev/fuse.
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
mount_tmpfs "$WORK/server" size=512m; cp "$HEARTH_EXECUTABLE" "$WORK/server/hearth"
first_executable=$WORK/server/hearth; is_control && first_executable=$HEARTH_EXECUTABLE
{ "$first_executable" -q install hello && hearth env && hearth run hello; } >/dev/null || fail_setup "the commands before the outage"
# No process reads this descriptor, so each request waits.
exec 9<>/dev/fuse
mount -i -n -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 server "$WORK/server" || fail_setup "mount of FUSE"
MOUNT_POINTS+=("$WORK/server")
statuses=
for command in env "run hello" "remove hello"; do
  # shellcheck disable=SC2086
  timeout -s KILL 10 hearth -q $command >/dev/null 2>&1 9>&-; statuses+="$? "
done 2>/dev/null
exec 9>&-
[ "$statuses" = "0 0 0 " ] || report_bug "env, run and remove exit ${statuses}(137 is the timeout of 10 s)"
report_pass "env, run and remove exit 0"
