#!/bin/bash
# CI: required
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: a machine has only the i386 instance of a `Multi-Arch: same` library. The channel patches the library as 1.0-1+local1, and the
# machine upgrades. Debian releases 1.0-1+deb13u1, which the maintainer imports and publishes before the machine's next upgrade.
# Expected: libdemo1:i386 gets the security update.
# Seen: the first upgrade relabels the unpatched i386 file as 1.0-1+local1, which is above every later offer, so it stays vulnerable.
# CONTROL=1 installs the amd64 instance too.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_i386.sh"
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same'
build_i386_library 1.0-1 vulnerable
sign_suite main
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages libdemo1:i386=1.0-1
! is_control || install_packages libdemo1=1.0-1
upgrade_packages
build_i386_library 1.0-1+deb13u1 secured
upload_security_update
import_sources demo
publish_collection
upgrade_packages
upgrade_packages
apt-cache policy libdemo1:i386
content=$(cat "$apt_root/usr/lib/i386/library")
[ "$content" = secured ] ||
  report_failure "libdemo1:i386 $(get_installed_version libdemo1:i386) is $content, and apt-get update gave $(grep -c '^W:' update.log) warnings"
report_pass "libdemo1:i386 $(get_installed_version libdemo1:i386) has the update"
