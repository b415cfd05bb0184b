#!/bin/bash
# Promise: D7, and invariant 3 in hearth-debian/src/method/offers.rs.
# Trigger: a machine has only libdemo1:i386, which an upgrade relabels as 1.0-1+~r1. The channel drops the unpatched source. The
# administrator installs an amd64 package that depends on libdemo1.
# Expected: apt adds libdemo1:amd64 and removes nothing, as it does without the channel.
# Seen: it removes libdemo1:i386 and its dependents, because no amd64 file has that version.
# CONTROL=1 keeps the source in the channel.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same'
build_i386_library 1.0-1 original
build_binary main game 1 i386 'Depends: libdemo1'
build_binary main viewer 1 amd64 'Depends: libdemo1'
sign_suite main
publish_without_patch
create_apt_root
update_apt_lists
install_packages game:i386
upgrade_packages
is_control || rm -r collection
write_synthetic_package other 1
publish_collection
upgrade_packages
apt-cache policy libdemo1 libdemo1:i386
version=$(get_installed_version libdemo1:i386)
apt-get install -y viewer >install.log 2>&1
status=$?
cat install.log
((status == 0)) || report_failure "beside libdemo1:i386 $version, apt-get install viewer exited $status: $(grep -m1 -E 'Breaks|Depends' install.log)"
[ -n "$(get_installed_version game:i386)" ] || report_failure "apt-get install viewer removed libdemo1:i386 $version and game:i386"
report_pass "viewer and game:i386 are installed"
