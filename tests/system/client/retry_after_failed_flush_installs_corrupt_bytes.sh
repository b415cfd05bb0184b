#!/bin/bash
# Promise: B1 (a client never installs bytes whose hash fails to match), C4 (a full disk leaves the old or the new generation).
# Trigger: the store is on a thinly provisioned disk whose backing storage is full, so the flush of an install fails.
#   The user frees space and repeats the install.
# Expected: after a successful install, the disk holds the verified bytes.
# Got: the retry hashes the staged tree in the page cache, whose pages the kernel has marked clean, and its flush writes nothing.
#   It exits 0. After a clean remount, the installed file has other bytes.
# CONTROL=1 does not fill the backing storage. The script needs a loop device.
. "$(dirname "$0")/../lib/client.sh"
BACKING=$WORK/backing; DISK=$WORK/disk
mount_tmpfs "$BACKING" size=100m; mkdir "$DISK"
head -c 64M /dev/zero >"$BACKING/image"
mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$BACKING/image" && fallocate -l 64M "$BACKING/image" || fail_setup mkfs
mount -o loop "$BACKING/image" "$DISK" || fail_setup "loop mount"; MOUNT_POINTS=("$DISK" "$BACKING")
export HEARTH_HOME=$DISK/home
start_network
write_source_program tool/bin/tool 'sha256sum </pkg/tool/data'; head -c 8M /dev/urandom >"$COLLECTION/sources/tool/data"
write_import_recipe tool 1; publish_collection stable
expected_hash=$(sha256sum <"$COLLECTION/sources/tool/data")
# Only the free blocks become holes, so the journal stays writable.
sync -f "$DISK"; fstrim "$DISK" || fail_setup fstrim
# 2 MiB stay free, so the storage fills while the package is written.
is_control || { head -c 200M /dev/zero >"$BACKING/filler" 2>/dev/null; truncate -s -2M "$BACKING/filler"; }
hearth -q install tool; first_status=$?
is_control || [ $first_status != 0 ] || echo "the first install did not notice the failed writes"
rm -f "$BACKING/filler"
# The kernel reports each file's error once, so the first retry may fail too.
hearth -q install tool || hearth -q install tool || hearth -q install tool || report_pass "three retries failed"
umount "$DISK" && mount -o loop "$BACKING/image" "$DISK" || fail_setup remount
actual_hash=$(hearth run --program sha256sum tool /pkg/tool/data)
hearth fsck client; fsck_status=$?
[ "${actual_hash:0:64}" = "${expected_hash:0:64}" ] ||
  report_bug "install exited $first_status and a retry 0; the installed file has SHA-256 ${actual_hash:0:12}, expected ${expected_hash:0:12}; fsck exits $fsck_status"
report_pass "the installed bytes are intact"
