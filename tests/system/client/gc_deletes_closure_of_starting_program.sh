#!/bin/bash
# CI: skipped, it is slow
# Promise: `gc` deletes no output of a running program (docs/developers.md), even if that closes its inherited descriptors.
# Trigger: a daemon's launcher starts before an upgrade, and executes the daemon while `gc` deletes another profile's old generations.
#   The daemon closes its descriptors. SIGSTOP only fixes this order, which also arises from concurrent commands alone.
# Expected: the daemon can still read its library after `gc`.
. "$(dirname "$0")/../lib/client.sh"
wait_until() { for _ in $(seq 6000); do "$@" && return; sleep 0.01; done; fail_setup "timeout: $*"; }
# Sends SIGSTOP to process $2 as soon as the path $1 has the existence $3, which is True or False.
stop_on_path() {
  python3 -c 'import os, signal, sys, time
deadline = time.monotonic() + 60
open(sys.argv[4], "w").close()
while str(os.path.lexists(sys.argv[1])) != sys.argv[3]:
    assert time.monotonic() < deadline, "timeout"
os.kill(int(sys.argv[2]), signal.SIGSTOP)' "$@" "$WORK/watching"
}
# Starts the command $3... as process $started_pid, and stops it as stop_on_path does for $1 and $2.
start_and_stop() {
  rm -f "$WORK/watching"
  (until [ -e "$WORK/watching" ]; do sleep 0.01; done; exec "${@:3}") &
  started_pid=$!; EXTRA_PIDS+=("$started_pid")
  stop_on_path "$1" "$started_pid" "$2" || fail_setup "cannot stop $3"
}
start_network --operators 3
write_source_program daemon/bin/daemon "exec '$(type -P python3)' -c '
import os, sys, time
os.closerange(3, 1024)
os.mkdir(sys.argv[1] + \"/started\")
while not os.path.exists(sys.argv[1] + \"/collected\"):
    time.sleep(0.05)
print(open(\"/pkg/library/version\").read())' \"\$@\""
# The first start under another name links these files, which takes a while.
mkdir "$COLLECTION/sources/daemon/share"; (cd "$COLLECTION/sources/daemon/share" && seq 30000 | xargs touch)
write_import_recipe daemon 1 'runtime_dependencies = ["library"]'
write_source_file library/version 1; write_import_recipe library 1; publish_collection staging
run_setup_command install daemon --channel staging
run_setup_command install hello --profile other
for _ in $(seq 150); do run_setup_command pin hello --profile other; run_setup_command pin --remove hello --profile other; done
write_source_file library/version 2; write_import_recipe library 2; publish_collection staging
profiles=$HEARTH_HOME/data/profiles
ln -s "$profiles/default/current/bin/daemon" "$WORK/service"

start_and_stop "$profiles/default/aliases" True "$WORK/service" "$WORK" >"$WORK/daemon.log" 2>&1; daemon_pid=$started_pid
grep -q /pkg/library "/proc/$daemon_pid/mountinfo" && fail_setup "the launcher was stopped too late"
run_setup_command upgrade
start_daemon() { kill -CONT "$daemon_pid"; wait_until test -e "$WORK/started"; }
is_control && start_daemon
start_and_stop "$profiles/other/300" False hearth -q gc --keep 0; gc_pid=$started_pid
start_daemon
kill -CONT "$gc_pid"; wait "$gc_pid" || fail_setup "gc exits $?"
mkdir "$WORK/collected"; wait "$daemon_pid"; status=$?
[ "$status" = 0 ] || report_bug "after gc, the running daemon exits $status: $(tail -1 "$WORK/daemon.log")"
report_pass "after gc, the running daemon read version $(head -1 "$WORK/daemon.log") of its library"
