#!/bin/bash
# Promise: C8 and docs/developers.md#yanked-versions (only a closure that has the same build already is exempt).
# Trigger: a project has `library` 1 from release 1. Release 2 has other bytes under that version, another project of the
#   same user has those, and the version is yanked. The first project gets a hearth.lock of release 2, as from `git pull`.
# Expected: `sync` exits 3 without --allow-yanked.
# Got: exit 0, and the project runs the bytes that caused the yank.
# CONTROL=1 syncs the other project under another home.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_variants.sh"
start_network
sync_new_project() { mkdir "$WORK/$1"; cd "$WORK/$1" || exit 2; echo 'packages = ["library"]' >hearth.toml; run_setup_command sync; }
write_source_program library/bin/library 'echo good'; write_import_recipe library 1; publish_collection stable
sync_new_project first
write_source_program library/bin/library 'echo yanked-build'; publish_collection stable
if is_control; then HEARTH_HOME=$WORK/other-home; init_client; fi
sync_new_project second
export HEARTH_HOME=$WORK/home
run_publisher yank library 1 --channel stable -m "corrupts data" || fail_setup yank
sleep 2
run_setup_command info library
cd "$WORK/first" || exit 2
cp ../second/hearth.lock .
hearth sync; sync_status=$?
output=$(hearth run --project library) || fail_setup "run"
[ "$output" != yanked-build ] || report_bug "sync without --allow-yanked exited $sync_status and replaced the build of a yanked version"
report_pass "sync exited $sync_status"
