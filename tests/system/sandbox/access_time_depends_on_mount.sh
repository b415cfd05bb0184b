#!/bin/bash
# CI: required
# X4 (file times are pinned), U6.
# Trigger: a build sets a file's access and modification times to different values, as `unzip` does, reads the file, and stores it in a
# pax archive. One machine's data directory is mounted `relatime`, and the other's `noatime`.
# Expected: one output. Got: the archives hold different access times. CONTROL=1 mounts both `relatime`.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package touch cat tar grep
write_recipe bundle <<'SCRIPT'
echo text >file; touch -m -d @1600000000 file; touch -a -d @1650000000 file; cat file
tar --format=pax -cf $out/bundle.tar file
grep -ao 'atime=[0-9.]*' $out/bundle.tar >$out/result
SCRIPT
options=(relatime noatime); is_control && options=(relatime relatime)
for index in 0 1; do
  mkdir "$WORK/disk$index"; mount -t tmpfs -o "size=200m,${options[index]}" tmpfs "$WORK/disk$index" || fail_setup "cannot mount tmpfs"
  MOUNT_POINTS+=("$WORK/disk$index"); results[index]=$(HEARTH_HOME=$WORK/disk$index/home build_result bundle)
done
report_comparison "result with ${options[0]} (expected) and ${options[1]} (got)" "${results[@]}"
