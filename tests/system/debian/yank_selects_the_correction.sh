#!/bin/bash
# CI: required
# Promise: D8, "A yank of a patched binary covers every build with that patch, but not its correction."
# Trigger: release 1 has a faulty patch, which apt shows as 1.0-1+~r1. Release 2 drops the source. Release 3 has it again with the
# corrected patch, which the same machine shows as 1.0-1+~r3. The maintainer yanks 1.0-1+~r1.
# Expected: the faulty patch is yanked (or the command fails), and the machine gets the correction.
# Got: the correction is yanked instead, and apt offers the faulty patch.
# CONTROL=1 leaves out release 2.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
add_changelog_entry b demo 1.0-1+local1
echo faulty >b/files/tool/content
write_patch demo
import_sources demo
publish_collection
create_apt_root
update_apt_lists
faulty_version=$(get_offered_version tool)
if ! is_control; then
  rm collection/debian/packages/demo.toml collection/patches/demo.patch
  publish_collection
fi
echo corrected >b/files/tool/content
write_patch demo
import_sources demo
publish_collection
update_apt_lists
corrected_version=$(get_offered_version tool)
hearth yank tool "$faulty_version" --channel staging --message 'deletes files' >yank.log 2>&1
sleep 5
update_apt_lists
install_packages tool
content=$(cat "$apt_root/usr/share/tool/content")
[ "$content" = corrected ] ||
  report_failure "after '$(cat yank.log)', apt installed the $content tool $(get_installed_version tool) instead of the corrected $corrected_version"
report_pass "apt installed the corrected tool $(get_installed_version tool)"
