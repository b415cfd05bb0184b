#!/bin/bash
# Promise: D1 (docs/debian.md#import: "To drop a source, delete its file first"), U1 (a damaged collection stops `publish`).
# Trigger: the maintainer's machine loses power 3 s after an import of a new source has exited 0. The maintainer then publishes.
# Expected: the release has the imported source, or `publish` fails.
# Got: the new recipe is an empty file. `publish` exits 0 without a warning, and the release lacks the source.
# CONTROL=1 unmounts the disk cleanly. The script needs a loop device.
. "$(dirname "$0")/../lib/debian.sh"
mount_disk() { mount -o loop,commit=1 image disk || report_setup_error "loop mount failed"; }
trap 'exit_status=$?; umount -l "$work_directory/disk"; (exit $exit_status); clean_up' EXIT
truncate -s 400M image && mkfs.ext4 -q image && mkdir disk && mount_disk && mkdir disk/collection && ln -s disk/collection collection || exit 2
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
create_source extra 1.0-1 'extra\nArchitecture: any'
upload_source main demo; upload_source main extra; sign_suite main
start_devnet
import_sources demo
sync -f disk
import_sources demo extra
sleep 3
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH.
is_control || python3 -c '
import fcntl, os, struct
descriptor = os.open("disk", os.O_RDONLY)
assert os.path.ismount("disk") and os.major(os.fstat(descriptor).st_dev) == 7
fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))' || report_setup_error "the shutdown ioctl failed"
umount disk && mount_disk || report_setup_error "remount failed"
recipe_bytes=$(stat -c %s collection/debian/packages/extra.toml)
hearth publish collection --channel staging >publish.log 2>&1 || report_pass "publish failed: $(tail -n 2 publish.log)"
for _ in $(seq 20); do hearth search demo 2>/dev/null | grep -q demo && break; sleep 0.5; done
hearth search demo | grep -q demo || report_setup_error "search does not list demo"
hearth search extra 2>/dev/null | grep -q '1\.0-1' || report_failure "extra.toml has $recipe_bytes bytes; publish exited 0, and the release lacks the source: $(xargs <publish.log)"
report_pass "the release has the imported source"
