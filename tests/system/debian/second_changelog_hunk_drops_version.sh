#!/bin/bash
# Promise: D2, and docs/debian.md#patches: a patch never sets the version.
# Trigger: the patch consists of two consecutive diffs, as `git format-patch --stdout` writes. They add the entries +local1 and +local2.
# Expected: apt installs both changes as 1.0-1+~r1.
# CONTROL=1 writes the same change as one diff.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
set_up_demo 'tool\nArchitecture: any'
echo first >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
cp -a b intermediate
echo second >b/files/tool/addition
add_changelog_entry b demo 1.0-1+local2
write_patch demo
is_control || { diff -ruNa a intermediate; diff -ruNa intermediate b; } >collection/patches/demo.patch
import_sources demo
publish_collection
create_apt_root
update_apt_lists
install_packages tool
actual="$(get_installed_version tool) $(cat "$apt_root"/usr/share/tool/* | xargs)"
[ "$actual" = '1.0-1+~r1 second first' ] || report_failure "the version and the files of tool are $actual"
report_pass "tool has both changes under the archive's version"
