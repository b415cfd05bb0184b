#!/bin/bash
# CI: required
# X4, X5 (docs/sealing.md: an edit under `make -j` takes 1 s if other content keeps the size).
# Trigger: a job of `make -j2` maps a file of 40 MB, reads its header and patches it. Linux gives that write a new time on ext4, but not on tmpfs.
# Expected: the same whole second on both builders. Got: two. CONTROL=1 uses a file of 30 MB.
# shellcheck disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
file_bytes=40000000; is_control && file_bytes=30000000
write_root_package make head stat
compile_with_headers patch_header <<'SOURCE'
#include <sys/mman.h>
int main(void) {
  volatile char *header = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open("image", O_RDWR), 0);
  if (header[0] == 0) header[0] = 1;
}
SOURCE
write_recipe image <<SCRIPT
printf 'image:\n\thead -c $file_bytes /dev/zero >image\n\tpatch_header\n' >Makefile
make -sj2
stat -c %Y image >\$out/result
SCRIPT
mount_tmpfs "$WORK/memory" size=1g
mkdir "$WORK/disk"
{ truncate -s 4G "$WORK/memory/image" && mkfs.ext4 -q "$WORK/memory/image" && mount -o loop "$WORK/memory/image" "$WORK/disk"; } || fail_setup "cannot mount ext4"
MOUNT_POINTS=("$WORK/disk" "${MOUNT_POINTS[@]}")
mount_tmpfs "$WORK/tmpfs" size=4g
expected=$(HEARTH_HOME=$WORK/disk/home build_result image); actual=$(HEARTH_HOME=$WORK/tmpfs/home build_result image)
[[ $expected$actual != *"build exit status"* ]] || fail_setup "$expected $actual"
report_comparison "the file's time on ext4 (expected) and on tmpfs (got)" "$expected" "$actual"
