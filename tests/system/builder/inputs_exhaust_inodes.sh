#!/bin/bash
# CI: required
# Trigger: each builder's disk has one inode for each 16 KiB, the default of ext4. Ten releases each change a source of 2,500 small files.
# Expected: every release is built without a failed run, because the builders evict old inputs.
# CONTROL=1 gives the disks enough inodes.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
inode_count=20480
is_control && inode_count=1000000
for index in 0 1 2; do
  stop_node builder $index TERM
  mount_tmpfs "$(get_node_directory builder $index)/data" size=320m,nr_inodes=$inode_count
  start_node builder $index
done
write_root_package
mkdir -p "$COLLECTION/sources/tree"
for version in $(seq 10); do
  for index in $(seq 2500); do echo "$version $index" >"$COLLECTION/sources/tree/$index.h"; done
  write_command_recipe tool "$version" 'cp /src/tree/1.h $out/' 'sources.tree.path = "sources/tree"'
  try_publish 40 || report_bug "release $version was not built: $(tail -1 "$(get_node_directory builder 0)/node.log")"
done
grep -h 'abandoned a run' "$NET"/nodes/builder-*/node.log && report_bug "a run failed"
report_pass "ten releases were built"
