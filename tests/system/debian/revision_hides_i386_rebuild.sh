#!/bin/bash
# CI: required
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: libdemo1:i386 is installed under the patch's version 1.0-1+local1. Debian rebuilds it for i386 alone, as 1.0-1+b1.
# Expected: apt installs the rebuilt i386 file.
# Seen: the new file is offered under the installed version, so apt keeps the old one, without a warning.
# CONTROL=1 omits the patch's changelog entry.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same'
build_i386_library 1.0-1 faulty
sign_suite main
echo patched >b/files/libdemo1/content
is_control || add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages libdemo1:i386
upgrade_packages
rm archive/pool/main/libdemo1_1.0-1_i386.deb
mkdir -p trees/libdemo1/usr/lib/i386
echo rebuilt >trees/libdemo1/usr/lib/i386/library
build_binary main libdemo1 1.0-1+b1 i386 'Source: demo (1.0-1)' 'Multi-Arch: same'
sleep 1
sign_suite main
upgrade_packages
apt-cache policy libdemo1:i386
content=$(cat "$apt_root/usr/lib/i386/library")
[ "$content" = rebuilt ] ||
  report_failure "libdemo1:i386 $(get_installed_version libdemo1:i386) is $content, and apt-get update gave $(grep -c '^W:' update.log) warnings"
version=$(get_installed_version libdemo1:i386)
upgrade_packages
[ "$(get_installed_version libdemo1:i386)" = "$version" ] || report_failure "the next upgrade replaced $version again"
report_pass "libdemo1:i386 $(get_installed_version libdemo1:i386) has the rebuild"
