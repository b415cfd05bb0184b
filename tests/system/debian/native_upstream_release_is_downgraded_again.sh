#!/bin/bash
# Promise: D6, and "a later upstream release: keeps your build while the channel offers every installed binary" in docs/apt.md.
# Trigger: the native source 0~20230101 is patched to the upstream release 0~20240101. Debian releases 0~20230101+deb13u1.
# Expected: the machine keeps the later upstream release.
# Seen: apt returns to the earlier one. So it does with OLD_VERSION=1.2~rc1 NEW_VERSION=1.2.
# CONTROL=1 uses 0.20230101 and 0.20240101.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
start_devnet
create_archive
old_version=${OLD_VERSION:-0~20230101} new_version=${NEW_VERSION:-0~20240101}
! is_control || old_version=0.20230101 new_version=0.20240101
create_source demo "$old_version" 'tool\nArchitecture: any'
echo '3.0 (native)' >sources/demo/debian/source/format
upload_source main demo
sign_suite main
unpack_source "archive/pool/main/demo_$old_version.dsc"
echo patched >b/files/tool/content
add_changelog_entry b demo "$new_version"
publish_patch
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" = patched ] || report_setup_error "apt installed tool $(get_installed_version tool)"
add_changelog_entry sources/demo demo "$old_version+deb13u1"
upload_source main demo
sign_suite main
upgrade_packages
[ "$(read_content tool)" = patched ] || report_failure "tool $(get_installed_version tool) has the files of $old_version"
report_pass "tool $(get_installed_version tool) stays"
