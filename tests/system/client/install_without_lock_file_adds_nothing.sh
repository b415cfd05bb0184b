#!/bin/bash
# CI: required
# Promise: machines may share a home (docs/developers.md), so only the holder of `data/.lock` adds to the store.
# Trigger: the home has no lock file, as 0.1.0 left it, and its disk has no free inode when an install starts. Inodes are freed
#   while the install waits for the mirrors.
# Expected: the install holds the lock file or adds nothing, and the next one succeeds.
# CONTROL=1 does not fill the disk.
. "$(dirname "$0")/../lib/client.sh"
DISK=$WORK/disk
mount_tmpfs "$DISK" nr_inodes=500; MOUNT_POINTS=("$DISK")
export HEARTH_HOME=$DISK/home
start_network --operators 3
write_source_file tool/data tool; write_import_recipe tool 1; publish_collection staging
run_setup_command install hello
rm "$HEARTH_HOME/data/.lock"; mkdir "$DISK/filler"
is_control || touch "$DISK"/filler/{1..500} 2>/dev/null
list_node_pids mirror | xargs kill -STOP
hearth -q install tool --channel staging >"$WORK/install.log" 2>&1 &
install_pid=$!; EXTRA_PIDS+=("$install_pid")
# It opens the store after it has taken the lock.
until [ -n "$(find "/proc/$install_pid/fd" -lname '*/data/store' 2>/dev/null)" ] || ! kill -0 "$install_pid" 2>/dev/null; do sleep 0.02; done
rm -r "$DISK/filler"
list_node_pids mirror | xargs kill -CONT
wait "$install_pid"; install_status=$?; cat "$WORK/install.log"
[ "$install_status" != 0 ] || [ -e "$HEARTH_HOME/data/.lock" ] || report_bug "the install added a package without the lock file"
run_setup_command install tool --channel staging
report_pass "the install exited $install_status, and the next one succeeded"
