#!/bin/bash
# Promise: D3 and D8.
# Trigger: a machine has only libdemo1:i386, and has downloaded its upgrade, which has the shared files of a patched build. That is yanked.
# Expected: the hook refuses the cached file.
# Seen: apt installs it.
# CONTROL=1 omits the yank, and requires the upgrade.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same'
install -D sources/demo/files/libdemo1/content trees/libdemo1/usr/share/libdemo1/content
build_i386_library 1.0-1 original
sign_suite main
echo faulty >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages libdemo1:i386
update_apt_lists
install_packages --download-only libdemo1:i386
is_control || yank_version libdemo1 1.0-1+~r1
apt-get full-upgrade -y >upgrade.log 2>&1
expected=original
! is_control || expected=faulty
[ "$(read_content libdemo1)" = $expected ] || report_failure "libdemo1:i386 $(get_installed_version libdemo1:i386) is $(read_content libdemo1)"
is_control || grep -q yanked upgrade.log || report_failure "apt did not name the yank: $(tail -n 3 upgrade.log)"
report_pass "libdemo1:i386 is $expected"
