#!/bin/bash
# CI: required
# Promise: C17 (a launcher works however it is started), C12.
# Trigger: the parent ignores SIGPIPE, as systemd does for every service. The program writes to a closed pipe and handles the error.
# Expected: it behaves as when it is started directly: the write fails with EPIPE, and it exits 0.
# Got: the launcher restores the default disposition, so SIGPIPE kills the program (status 141).
# CONTROL=1 leaves the default disposition in the parent, so both starts end alike.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
write_source_program tool/bin/tool 'sleep 0.5; echo data 2>/dev/null; exit 0'; write_import_recipe tool 1; publish_collection; run_setup_command install tool
eval "$(hearth env)"
option=--ignore-signal=PIPE; is_control && option=--default-signal=PIPE
env $option "$COLLECTION/sources/tool/bin/tool" | true; expected=${PIPESTATUS[0]}
env $option tool | true; actual=${PIPESTATUS[0]}
[ "$actual" = "$expected" ] || report_bug "the program exits $expected when started directly, and $actual through its launcher"
report_pass "the program exits $actual both ways"
