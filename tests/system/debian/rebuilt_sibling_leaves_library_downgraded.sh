#!/bin/bash
# Promise: D6, and "Binaries of one source fall back together if a versioned Depends requires it" in docs/apt.md.
# Trigger: a machine with libdemo1:i386 has a patch to the upstream release 1.3-1, whose `tool` requires libdemo1 (>= 1.3). Before its
# next upgrade the channel rebuilds `tool`, and Debian releases 1.0-1+deb13u1.
# Expected: `tool` and libdemo1 both take the update, or both stay.
# Seen: libdemo1 returns to 1.0 under the version 1.3-1+~r0, beside `tool` 1.3.
# CONTROL=1 omits the rebuild.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same' 'tool\nArchitecture: any\nDepends: libdemo1 (>= ${source:Upstream-Version})'
build_i386_library 1.0-1 original
sign_suite main
for name in libdemo1 tool; do echo 1.3 >b/files/$name/content; done
add_changelog_entry b demo 1.3-1
publish_patch
create_apt_root
update_apt_lists
install_packages tool=1.0-1 libdemo1=1.0-1
install_packages libdemo1:i386=1.0-1
upgrade_packages
[ "$(read_content tool) $(read_content libdemo1)" = "1.3 1.3" ] || report_setup_error "apt did not install the patch"
echo corrected >b/files/tool/correction
is_control || publish_patch
build_i386_library 1.0-1+deb13u1 secured
upload_security_update
upgrade_packages
grep '^W:' update.log
[ "$(read_content tool)" = "$(read_content libdemo1)" ] ||
  report_failure "tool $(get_installed_version tool) requires libdemo1 1.3, and libdemo1 $(get_installed_version libdemo1:amd64) has the files of 1.0"
report_pass "tool and libdemo1 are from one upstream release"
