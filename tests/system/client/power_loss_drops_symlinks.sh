#!/bin/bash
# CI: required
# Promise: C4 (a power loss leaves the old or the new generation), B1 (a tree in the store matches its hash).
# Trigger: the home is on ext4 without a journal. The machine loses power just after an install has exited 0, and runs e2fsck.
# Expected: the profile has the earlier package, and the store's trees are complete.
# Got: the profile is empty. Another `install tool` exits 0, and reuses a tree that has lost its symlinks.
# Cause: `sync_trees` in crates/hearth-client/src/flush.rs, `replace_symlink` and `write_package_links` flush only the directory
#   of a symlink, and not its inode.
# CONTROL=1 flushes the file system before the power loss. The script needs a loop device.
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network --operators 3
publish_symlink_package
install_before_power_loss mkfs.ext4 -q -O ^has_journal
e2fsck -fy "$WORK/snapshot" >/dev/null 2>&1
mount -o loop "$WORK/snapshot" "$WORK/disk" || fail_setup "mount of the snapshot"
problems=
hearth list | grep -q '^first' || problems="the profile lost the package of the previous generation; "
run_setup_command install tool
output=$(hearth run tool 2>&1)
[ "$output" = intact ] || problems+="install exited 0, but tool prints: $output"
[ -z "$problems" ] || report_bug "$problems"
report_pass "the profile and the store are complete"
