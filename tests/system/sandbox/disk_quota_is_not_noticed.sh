#!/bin/bash
# CI: required
# X7 (a run that is hit by a full disk is void).
# Trigger: a build exceeds a quota of 40 MB on a large file system, with `write` or through a mapping, and the script continues.
# Expected: the run is void. Got: an output after the write through a mapping. CONTROL=1 sets no quota. The script needs loop devices.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_btrfs.sh"
write_root_package mkfifo head
compile_program fill <<'END'
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  ftruncate(0, 1 << 26);
  memset(mmap(0, 1 << 26, PROT_WRITE, MAP_SHARED, 0, 0), 1, 1 << 26);
}
END
mount_btrfs_home
btrfs quota enable "$WORK/disk" || fail_setup "cannot enable quotas"
expected='ran out of disk space|may have changed the result'; is_control && expected=succeeded
for option in --keep-going --isolated; do
  for command in 'head -c 64M /dev/zero >data' 'fill <>data'; do
    result=$(build_during_fault "$command" "btrfs qgroup limit 40M $WORK/disk" "btrfs qgroup limit none $WORK/disk" "$option")
    btrfs qgroup limit none "$WORK/disk"; sync -f "$WORK/disk"
    echo "$command with $option: expected '$expected', got '$result'"
    [[ $result =~ $expected ]] || status=1
  done
done
exit "${status:-0}"
