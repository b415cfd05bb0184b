#!/bin/bash
# CI: required
# X7 (a run over its disk limit is not signed).
# Trigger: with `disk_bytes` of 20 MB, a build preallocates 100 MB for an empty output file with ioctl(FS_IOC_RESVSP64), as programs
# written for XFS do. Expected: the call fails, as `fallocate` does, or the run is void. Got: the build succeeds and holds the 100 MB.
# CONTROL=1 puts the file in /build.
. "$(dirname "$0")/../lib/sandbox.sh"
directory='$out'; is_control && directory=/build
write_root_package
compile_program preallocate <<'SOURCE'
#include <fcntl.h>
#include <stdio.h>
#include <sys/ioctl.h>
struct reservation { short type, whence; long start, length; int system_id, pid, padding[4]; };
int main(int count, char **arguments) {
  printf(ioctl(creat(arguments[1], 0644), _IOW('X', 42, struct reservation), &(struct reservation){.length = 100 << 20}) ? "refused" : "allocated");
}
SOURCE
mkdir "$WORK/disk"; mount -t tmpfs -o size=400m tmpfs "$WORK/disk" || fail_setup "cannot mount tmpfs"
MOUNT_POINTS+=("$WORK/disk"); export HEARTH_HOME=$WORK/disk/home; echo 'disk_bytes = 20000000' >"$WORK/limits.toml"
write_recipe image <<<"preallocate $directory/image >\$out/result"
result=$(build_result image --limits-file "$WORK/limits.toml"); [[ $result != *disk_bytes* ]] || result=refused
report_comparison "preallocation above disk_bytes ($(du -sm "$WORK/disk" | cut -f1) MB in use)" refused "$result"
