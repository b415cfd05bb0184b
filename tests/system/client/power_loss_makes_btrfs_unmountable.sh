#!/bin/bash
# Promise: C4 (a power loss leaves the old or the new generation).
# Trigger: the home is on btrfs, and the machine loses power just after the install of a package with symlinks has exited 0.
# Expected: the file system mounts, and the package runs.
# Got: on Linux 7.3, `mount` fails in the replay of the log tree ("invalid nlink: has 2 expect no more than 1 for dir").
# Cause: a defect of the kernel's replay, which `sync_trees` in crates/hearth-client/src/flush.rs and `commit_staged` in store.rs
#   reach: they fsync a new directory, rename it to another parent, and fsync both parents without a commit of the transaction.
# CONTROL=1 flushes the file system before the power loss. The script needs a loop device and mkfs.btrfs.
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network --operators 3
publish_symlink_package
for attempt in 1 2 3 4 5 6; do
  install_before_power_loss mkfs.btrfs -q
  output=$(mount -o loop "$WORK/snapshot" "$WORK/disk" 2>&1) || report_bug "after power loss $attempt: ${output%%$'\n'*}"
  [ "$(hearth run tool)" = intact ] || report_bug "tool does not run after power loss $attempt"
  umount "$WORK/disk" || fail_setup umount
done
report_pass "the package runs after each of 6 power losses"
