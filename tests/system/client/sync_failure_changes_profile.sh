#!/bin/bash
# CI: required
# Promise: C9 (the project's profile holds the locked release), C2, C4.
# Trigger: `sync --update` while the file system of the project is full.
# Expected: the command fails and the profile still matches hearth.lock, or it does not claim that the profile is unchanged.
# Got: exit 1 with "the profile is unchanged", but the profile has the new release and hearth.lock the old one.
# CONTROL=1 leaves space.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
mount_tmpfs "$WORK/project" size=64k; cd "$WORK/project"; echo 'packages = ["library"]' >hearth.toml
run_setup_command sync
write_synthetic_recipe library 2; publish_collection stable
is_control || head -c 100000 /dev/zero >filler 2>/dev/null
output=$(hearth sync --update 2>&1); sync_status=$?; echo "$output"
locked_release=$(sed -n 's/^release = //p' hearth.lock)
profile_release=$(hearth --json list --project | jq '.[0].release_sequence')
if [ "$locked_release" != "$profile_release" ] && grep -q "profile is unchanged" <<<"$output"; then
  report_bug "sync exited $sync_status with 'the profile is unchanged', but the profile moved to release $profile_release and hearth.lock has $locked_release"
fi
report_pass "the profile has release $profile_release, and hearth.lock $locked_release"
