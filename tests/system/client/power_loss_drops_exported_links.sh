#!/bin/bash
# CI: required
# Promise: C4 (a power loss leaves the old or the new generation), B1 (a tree in the store matches its hash).
# Trigger: the machine loses power just after a package with symlinks was installed into an exported profile.
# Expected: on each file system, the store is intact and the links of the generation resolve.
# Got: on ext4 without a journal, the profile is empty.
# CONTROL=1 flushes the file system before the power loss. The script needs a loop device.
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network --operators 3
publish_symlink_package
check_file_system() {
  IS_EXPORTED=1 install_before_power_loss "$@"
  # e2fsck 1.47.0 cannot replay the fast commits of Linux 7.3, so `mount` does.
  [[ $1 != mkfs.ext4 || $* = *fast_commit ]] || e2fsck -fy "$WORK/snapshot" >/dev/null 2>&1
  mount -o loop "$WORK/snapshot" "$WORK/disk" || report_bug "$*: the snapshot does not mount"
  for path in pkg/tool/links/60 view/tool/links/1 prefix/lib/data; do
    [ "$(cat "$HEARTH_HOME/data/profiles/default/current/$path")" = intact ] || report_bug "$*: $path is lost"
  done
  hearth -q fsck client || report_bug "$*: fsck exited $?"
  umount "$WORK/disk" || fail_setup umount
}
check_file_system mkfs.ext4 -q -O ^has_journal
check_file_system mkfs.ext4 -q
check_file_system mkfs.ext4 -q -O fast_commit
check_file_system mkfs.xfs -q
check_file_system mkfs.btrfs -q
report_pass "the profile and the store are complete on each file system"
