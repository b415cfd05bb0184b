#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a shell), C12, and docs/developers.md#running-programs.
# Trigger: the shell's working directory has been deleted, as after `rm -rf build; mkdir build` in another terminal.
#   The user starts an installed program that deletes a relative path.
# Expected: as for a program of the host, the relative path names nothing; or the launcher exits 126.
# Got: the program starts in `/` without a message, and deletes the host's top-level directory of that name.
# CONTROL=1 keeps the working directory. The script uses a private root, and only that has the directory.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_program cleaner/bin/cleaner 'echo "working directory: $(readlink /proc/self/cwd)"; rm -rf hearth-test-data'
write_import_recipe cleaner 1
publish_collection stable
run_setup_command install cleaner
mkdir -p "$PRIVATE_ROOT/hearth-test-data" "$WORK/build"; echo "the only copy" >"$PRIVATE_ROOT/hearth-test-data/document"
run_in_private_root bash -c 'cd "$1"; [ -n "${CONTROL:-}" ] || { rmdir "$1"; mkdir "$1"; }; exec "$2"' \
  bash "$WORK/build" "$HEARTH_HOME/data/profiles/default/current/bin/cleaner"; exit_status=$?
[ $exit_status != 99 ] || fail_setup "private root"
[ -e "$PRIVATE_ROOT/hearth-test-data/document" ] || report_bug "the program ran in / and deleted /hearth-test-data by a relative path; exit status $exit_status"
report_pass "exit status $exit_status, and /hearth-test-data is intact"
