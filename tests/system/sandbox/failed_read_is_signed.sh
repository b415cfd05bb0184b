#!/bin/bash
# X7 (a run to which the host refused anything is void).
# Trigger: the disk corrupts a file of the build, so Btrfs fails each read with EIO, and the script continues.
# Expected: the run is void. Got: an output. CONTROL=1 leaves the file intact. The script needs loop devices.
# CI: required
# shellcheck source=/dev/null disable=SC2317,SC2329,SC2154
. "$(dirname "$0")/../lib/sandbox_btrfs.sh"
write_root_package mkfifo cat cksum
compile_program map <<'END'
#include <sys/mman.h>
int main(void) { return !*(char *)mmap(0, 1, PROT_READ, MAP_SHARED, 0, 0); }
END
mount_btrfs_home
has_trigger=true; is_control && has_trigger=false
create_corrupt_file() {
  local marker="#!/bin/sh -e # $SRANDOM" offset
  printf '#!/bin/sh\n%s\n%8192s' "$marker" '' >"$directory/data"; chmod +x "$directory/data"; sync -f "$directory"
  $has_trigger || return
  offset=$(head -c 64M "$WORK/image" | grep -abo -m 1 -F "$marker" | cut -d: -f1)
  printf x | dd of="$WORK/image" bs=1 seek="$offset" conv=notrunc status=none
  dd if="$directory/data" iflag=nocache count=0 status=none
  ! cat "$directory/data" >/dev/null 2>&1 || echo "set-up error: the file is readable, offset $offset" >&2
}
expected='may have changed the result'; is_control && expected=succeeded
for option in --keep-going --isolated; do
  for command in 'cat data' 'cksum data' ./data 'map <data'; do
    result=$(CONTROL='' build_during_fault "$command" create_corrupt_file : "$option")
    echo "$command with $option: expected '$expected', got '$result'"
    [[ $result == *"$expected"* ]] || status=1
  done
done
exit "${status:-0}"
