#!/bin/bash
# Promise: C4 (a power loss leaves the old or the new generation).
# Trigger: the home is on btrfs, and the machine loses power just after the install of a package without symlinks has exited 0.
# Expected: the file system mounts, and the package runs.
# Got: on Linux 7.3, `mount` fails in the replay of the log tree.
# CONTROL=1 flushes the file system before the power loss. The script needs a loop device and mkfs.btrfs.
# shellcheck source=tests/system/lib/client_local_outputs.sh
. "$(dirname "$0")/../lib/client_local_outputs.sh"
start_network --operators 3
write_source_program first/bin/first 'echo first'; write_import_recipe first 1
write_source_program tool/bin/tool 'cat /pkg/tool/files/60'; write_source_file tool/lib/data intact; write_import_recipe tool 1
for index in $(seq 60); do write_source_file "tool/files/$index" intact; done
publish_collection stable
for attempt in 1 2 3 4 5 6; do
  install_before_power_loss mkfs.btrfs -q
  output=$(mount -o loop "$WORK/snapshot" "$WORK/disk" 2>&1) || report_bug "after power loss $attempt: ${output%%$'\n'*}"
  [ "$(hearth run tool)" = intact ] || report_bug "tool does not run after power loss $attempt"
  umount "$WORK/disk" || fail_setup umount
done
report_pass "the package runs after each of 6 power losses"
