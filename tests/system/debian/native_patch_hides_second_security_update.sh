#!/bin/bash
# Promise: D6, and "a version above it, such as +local1: takes it as +local1+~r0" in docs/apt.md.
# Trigger: the native source 1.2+deb13u1 is patched as 1.2+local1. Debian releases 1.2+deb13u2.
# Expected: apt installs the update.
# Seen: the patch counts as a later upstream release, and hides the update without a warning.
# CONTROL=1 uses 1.2-1 instead of the native 1.2.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
start_devnet
create_archive
version=1.2
! is_control || version=1.2-1
create_source demo "$version+deb13u1" 'tool\nArchitecture: any'
is_control || echo '3.0 (native)' >sources/demo/debian/source/format
upload_source main demo
sign_suite main
unpack_source "archive/pool/main/demo_$version+deb13u1.dsc"
echo patched >b/files/tool/content
add_changelog_entry b demo "$version+local1"
publish_patch
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" = patched ] || report_setup_error "apt installed tool $(get_installed_version tool)"
echo secured >sources/demo/files/tool/content
add_changelog_entry sources/demo demo "$version+deb13u2"
upload_source main demo
sign_suite main
upgrade_packages
[ "$(read_content tool)" = secured ] ||
  report_failure "tool $(get_installed_version tool) hides the update, and apt-get update gave $(grep -c '^W:' update.log) warnings"
report_pass "tool $(get_installed_version tool) has the update"
