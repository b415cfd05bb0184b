#!/usr/bin/env bash
# A full disk leaves the old profile, and a power loss during an install leaves a valid store.
set -euo pipefail
# shellcheck source=tests/interop/lib/client.sh
source "$(dirname "$0")/lib/client.sh"
enter_namespaces
create_mirror_copy
mkdir disk recovered

mount -t tmpfs -o size=8m tmpfs disk
create_client disk --source mirror --no-mirrors
"$HEARTH" --home disk install other
expect_status 1 "$HEARTH" --home disk install app
grep -q "hearth gc" stderr.txt || report_failure "the error has no hint: $(cat stderr.txt)"
check_client disk 1
[ "$(du -sk disk | cut -f1)" -lt 1000 ] || report_failure "the failed install still takes space"
# With no free block at all, commands that free space must still work.
"$HEARTH" --home disk install tree
"$HEARTH" --home disk remove tree
cat /dev/zero >disk/filler 2>/dev/null || true
expect_status 1 "$HEARTH" --home disk install small
check_client disk 1
"$HEARTH" --home disk gc --keep 0
"$HEARTH" --home disk install small
check_client disk 2
umount disk

# A copy of a mounted image holds what the kernel has written to the device, and none of its page
# cache: the disk after a power loss. The last round cuts the power after the install has ended.
delay_ms=2 package_counts='1|5'
while true; do
  rm -f disk.img && truncate --size 200M disk.img && mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 disk.img
  mount -o loop disk.img disk
  create_client disk --source mirror --no-mirrors
  "$HEARTH" --home disk --quiet install other >/dev/null
  status=0
  timeout --foreground --signal KILL "${delay_ms}e-3" "$HEARTH" --home disk --quiet install app >/dev/null || status=$?
  # Commits the journal, and with it any rename whose data was not flushed first.
  touch disk/unrelated && sync disk/unrelated
  cp --sparse=always disk.img recovered.img
  umount disk
  mount -o loop recovered.img recovered
  if [ $status = 0 ]; then package_counts=5; fi
  check_client recovered "$package_counts"
  "$HEARTH" --home recovered --quiet install app >/dev/null
  check_client recovered 5
  umount recovered
  if [ $status = 0 ]; then break; fi
  [ $delay_ms -lt 20000 ] || report_failure "the install never finished"
  delay_ms=$((delay_ms * 5 / 4 + 1))
done
echo "the store survived a full disk, and power losses up to $delay_ms ms into an install"
