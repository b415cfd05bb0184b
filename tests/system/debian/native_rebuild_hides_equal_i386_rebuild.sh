#!/bin/bash
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: Debian has rebuilt an unpatched library as 1.0-1+b1 for amd64. Its rebuild for i386 follows later, with the same version.
# Expected: apt installs the rebuilt i386 file.
# Seen: it is offered under the installed version 1.0-1+b1+~r1, so apt keeps the old file, without a warning.
# CONTROL=1 gives amd64 the version 1.0-1+b2.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same'
build_i386_library 1.0-1 faulty
native_version=1.0-1+b1
! is_control || native_version=1.0-1+b2
rm archive/pool/main/libdemo1_1.0-1_amd64.deb
build_binary main libdemo1 $native_version amd64 'Source: demo (1.0-1)' 'Multi-Arch: same'
sign_suite main
publish_without_patch
create_apt_root
update_apt_lists
install_packages libdemo1:i386
upgrade_packages
install_packages libdemo1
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
report_pass "libdemo1:i386 $(get_installed_version libdemo1:i386) has the rebuild"
