#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a shell).
# Trigger: an unrelated top-level mount has lost its server, as an sshfs at /mnt does.
# Expected: installed programs start, as the host's do.
# Got: every launcher, `run` and `shell` exits 126.
# CONTROL=1 mounts nothing. The script uses a private root, and needs /dev/fuse.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_program tool/bin/tool 'echo tool'; write_import_recipe tool 1; publish_collection stable
run_setup_command install tool
mkdir -p "$PRIVATE_ROOT/hearth-test-mount"
output=$(run_in_private_root bash -c '
  [ -n "${CONTROL:-}" ] || mount -i -n -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 server /hearth-test-mount 9<>/dev/fuse || exit 99
  exec hearth run tool' 2>&1); exit_status=$?
[ $exit_status != 99 ] || fail_setup "$output"
[ $exit_status = 0 ] || report_bug "run exited $exit_status: $(head -1 <<<"$output")"
report_pass "the program runs"
