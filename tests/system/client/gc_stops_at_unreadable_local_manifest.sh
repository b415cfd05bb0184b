#!/bin/bash
# Promise: C6, C11.
# Trigger: the manifest of a local build is unreadable, and no generation needs that build any more.
# Expected: `gc` succeeds, at least after `fsck client --repair`.
# Got: the repair exits 0, and each `gc` exits 1 and keeps the downloaded inputs of all local builds.
# CONTROL=1 leaves the manifest readable.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
run_unprivileged() { setpriv --bounding-set -dac_override,-dac_read_search hearth "$@"; }
start_network; publish_local_library
run_setup_command install lib --build-locally
run_setup_command remove lib
is_control || chmod 0 "$HEARTH_HOME"/data/local/derived/*/manifest || fail_setup chmod
run_unprivileged gc --keep 0
run_unprivileged fsck client --repair; repair_status=$?
run_unprivileged gc --keep 0 || report_bug "gc exited $? after a repair that exited $repair_status; local/ keeps $(du -sh "$HEARTH_HOME/data/local" | cut -f1)"
report_pass "gc exited 0"
