#!/bin/bash
# Promise: D6, and docs/debian.md: with the changelog entry of "a later upstream release", `apt upgrade` "keeps your build".
# Trigger: a patch updates the native source demo from 1.2 to 1.2.1. Debian releases 1.2+deb13u1.
# Expected: the machine keeps 1.2.1.
# Seen: apt replaces it with the files of 1.2+deb13u1, as 1.2.1+~r0.
# CONTROL=1 names the release 1.3.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_i386.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
start_devnet
create_archive
create_source demo 1.2 'tool\nArchitecture: any'
echo '3.0 (native)' >sources/demo/debian/source/format
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.2.dsc
echo patched >b/files/tool/content
if is_control; then add_changelog_entry b demo 1.3; else add_changelog_entry b demo 1.2.1; fi
publish_patch
create_apt_root
update_apt_lists
install_packages tool
add_changelog_entry sources/demo demo 1.2+deb13u1
upload_source main demo
sign_suite main
upgrade_packages
[ "$(read_content tool)" = patched ] || report_failure "apt replaced the later upstream release with the archive's file, as $(get_installed_version tool)"
report_pass "the machine keeps tool $(get_installed_version tool)"
