#!/bin/bash
# CI: required
# Promise: C17, and docs/developers.md#running-programs ("its program sees the host's files ... It is not a sandbox").
# Trigger: an installed program creates a new top-level directory, as `make DESTDIR=/output install` does in a container.
# Expected: the files are on the host afterwards, or the program gets an error.
# Got: the program exits 0, and the files vanish with its mount namespace.
# CONTROL=1 creates the directory before the program starts. The script uses a private root, and never writes to the real one.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_program writer/bin/writer 'mkdir -p /hearth-test-output && mv "$1" /hearth-test-output/ && sync /hearth-test-output/document'
write_import_recipe writer 1
publish_collection stable
run_setup_command install writer
is_control && mkdir -p "$PRIVATE_ROOT/hearth-test-output"
echo "the only copy" >"$WORK/document"
run_in_private_root hearth run writer "$WORK/document"; exit_status=$?
[ $exit_status != 99 ] || fail_setup "private root"
if [ ! -e "$PRIVATE_ROOT/hearth-test-output/document" ] && [ ! -e "$WORK/document" ]; then
  report_bug "the program moved a file to a new top-level directory and exited $exit_status; the host has neither the source nor the destination"
fi
report_pass "exit status $exit_status, and the file still exists"
