#!/bin/bash
# Promise: C9 and docs/developers.md#projects (`sync --update` moves the lock file to the latest release), V12.
# Trigger: a new client with a committed hearth.lock of release N runs `sync --update` while its only reachable source has
#   release N-1. The log is reachable, and confirms that a newer release exists.
# Expected: hearth.lock never moves to an older release.
# Got: exit 4, but hearth.lock and the profile are rewritten to release N-1, and later `sync --locked` runs keep it.
# CONTROL=1 keeps the mirrors running.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
sleep 2; copy_mirror "$WORK/mirror-copy"
write_synthetic_recipe library 2; publish_collection stable
mkdir "$WORK/project"; cd "$WORK/project"; echo 'packages = ["library"]' >hearth.toml
run_setup_command sync
get_locked_release() { sed -n 's/^release = //p' hearth.lock; }
release_before=$(get_locked_release)
export HEARTH_HOME=$WORK/second-home; init_client --source "$WORK/mirror-copy"
is_control || kill -9 $(list_node_pids mirror)
hearth sync --update; sync_status=$?
[ "$(get_locked_release)" -ge "$release_before" ] || report_bug "sync --update exited $sync_status and moved hearth.lock from release $release_before back to $(get_locked_release)"
report_pass "sync --update exited $sync_status, and hearth.lock has release $(get_locked_release)"
