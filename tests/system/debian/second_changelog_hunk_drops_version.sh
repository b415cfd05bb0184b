#!/bin/bash
# Promise: D2, and docs/debian.md: a changelog entry "sets the binaries' version if it was written for the archive's current version and is higher".
# Trigger: the patch consists of two consecutive diffs, as `git format-patch --stdout` writes. They add the entries +local1 and +local2.
# Expected: apt shows 1.0-1+local2, or a command or the build fails.
# Seen: both entries are left out without a message. apt shows 1.0-1+~r1, so the archive's next update replaces the patched build.
# Cause: hearth-debian/src/patch.rs, Patch::parse, overwrites `old_version` with that of the last hunk for debian/changelog.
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
publish_or_pass
create_apt_root
update_apt_lists
version=$(get_offered_version tool)
[[ $version = 1.0-1+local2* ]] || report_failure "every command succeeded, and the channel offers tool $version"
report_pass "the channel offers tool $version"
