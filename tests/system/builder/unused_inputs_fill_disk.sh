#!/bin/bash
# CI: required
# Trigger: builders hold 120 MB of unused inputs, within `max_cache_bytes`, when their owners fill the rest of the disks.
#   One release has a new input of 50 MB. After the disks are filled again, the build of another writes 60 MB.
#   Then the builders restart on full disks.
# Expected: every release is built, because the builders evict the unused inputs.
# CONTROL=1 does not fill the disks.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
for index in 0 1 2; do
  stop_node builder $index TERM
  directory=$(get_node_directory builder $index)
  sed -i '/^max_cache_bytes/d; 1i max_cache_bytes = 1000000000' "$directory/config.toml"
  mount_tmpfs "$directory/data" size=300m
  start_node builder $index
done
write_root_package head
mkdir -p "$COLLECTION/sources/tree"

# Publishes version $1 with a source of $2 bytes, whose build temporarily writes $3 bytes.
publish_version() {
  { echo "$1" && head -c "$2" /dev/zero; } >"$COLLECTION/sources/tree/data"
  write_command_recipe tool "$1" "head -c $3 /dev/zero >/tmp/data; echo $1 >\$out/version" 'sources.tree.path = "sources/tree"'
  try_publish 40
}

# Leaves $1 bytes free on each builder's disk.
fill_disks() {
  is_control && return
  for index in 0 1 2; do
    directory=$(get_node_directory builder $index)/data
    rm -f "$directory/filler"
    fallocate -l $(($(df -B1 --output=avail "$directory" | tail -1) - $1)) "$directory/filler" || fail_setup fallocate
  done
}

for version in 1 2 3; do publish_version $version 40000000 1 || fail_setup "release $version"; done
fill_disks 20000000
publish_version 4 50000000 1 || report_bug "the new input did not fit"
fill_disks 40000000
publish_version 5 1 60000000 || report_bug "the build did not fit"
publish_version 6 40000000 1 || fail_setup "release 6"
for index in 0 1 2; do stop_node builder $index TERM; done
fill_disks 0
for index in 0 1 2; do start_node builder $index; done
publish_version 7 1 1 || report_bug "nothing was built after a start on a full disk"
report_pass "every release was built"
