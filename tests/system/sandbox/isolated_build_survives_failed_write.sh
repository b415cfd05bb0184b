#!/bin/bash
# X7 (a run that is hit by a full disk is void).
# Trigger: one write of an `isolated` build fails with ENOSPC between two samples of the free space. `hearth build` is stopped meanwhile,
# so that it takes no sample.
# Expected: the run is void. Got: an output. CONTROL=1 leaves the space free.
# CI: required
# shellcheck source=/dev/null disable=SC2317,SC2329
. "$(dirname "$0")/../lib/sandbox_steps.sh"
write_root_package mkfifo
mkdir "$WORK/disk"; mount -t tmpfs -o size=1t,nr_inodes=0 tmpfs "$WORK/disk" || fail_setup "cannot mount tmpfs"
MOUNT_POINTS+=("$WORK/disk"); export HEARTH_HOME=$WORK/disk/home
fill_disk() {
  caller_pid=$(pgrep -f "^hearth .*$COLLECTION") && kill -STOP "$caller_pid" && sleep 0.2
  mount -o "remount,size=$(df --output=used -B1 "$WORK/disk" | tail -1 | xargs)" "$WORK/disk"
  # A void run ends before `free_disk` is called.
  { sleep 3; free_disk; } >/dev/null 2>&1 &
}
free_disk() { mount -o remount,size=1t "$WORK/disk"; kill -CONT "$caller_pid"; }
result=$(build_during_fault 'echo data >file' fill_disk free_disk --isolated)
expected='ran out of disk space'; is_control && expected=succeeded
echo "expected '$expected', got '$result'"; [[ $result == *"$expected"* ]]
