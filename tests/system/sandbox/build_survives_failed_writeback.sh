#!/bin/bash
# X7 (a run to which the host refused anything is void).
# Trigger: the disk fails all writes while a build calls `fsync`, and the build continues.
# Expected: the run is void, and the next build succeeds. Got: an output. CONTROL=1 leaves the disk intact. The script needs loop devices.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_steps.sh"
write_root_package mkfifo dd
mount_image() {
  mkdir "$2" && truncate -s "$3" "$1" && mkfs.ext4 -q -N 4096 -O ^has_journal "$1" && mount -o loop "$1" "$2" || fail_setup "cannot mount $1"
  MOUNT_POINTS=("$2" "${MOUNT_POINTS[@]}")
}
mount_image "$WORK/image" "$WORK/backing" 200M; mount_image "$WORK/backing/image" "$WORK/disk" 100M
export HEARTH_HOME=$WORK/disk/home
# The loop device reports a write to an immutable backing file as EIO.
result=$(build_during_fault 'dd if=/dev/zero of=data count=8 conv=fsync' "chattr +i $WORK/backing/image" "chattr -i $WORK/backing/image")
expected='a write to the disk failed'; is_control && expected=succeeded
[[ $result == *"$expected"* ]] || report_comparison "result" "$expected" "$result"
write_recipe next <<<"echo ok >\$out/result"
report_comparison "result of the next build" ok "$(build_result next)"
