#!/bin/bash
# CI: required
# Promise: D6 and D7, a patch reaches a library whose i386 instance is installed, and apt removes nothing.
# Trigger: both instances have one shared file, which the patch changes, and an exact dependency on a sibling. Debian then releases an
# update. The method runs as _apt.
# Expected: each upgrade installs the new content, keeps the i386 file and its dependent, and is not offered again.
# Got: the library is withheld.
# CONTROL=1 installs no i386 package.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
# Usage: build_i386_library VERSION CONTENT
build_i386_library() {
  mkdir -p trees/libdemo1/usr/{share/libdemo1,lib/i386}
  echo "$2" | tee trees/libdemo1/usr/share/libdemo1/content >trees/libdemo1/usr/lib/i386/library
  ln -s library trees/libdemo1/usr/lib/i386/link
  build_binary main libdemo1 "$1" i386 'Source: demo' 'Multi-Arch: same' "Depends: libdemo-common (= $1)"
}
expect_upgrade() {
  upgrade_packages
  [ "$(read_content libdemo1)" = "$1" ] || report_failure "libdemo1 lacks the content '$1': $(grep ^W: update.log)"
  ! grep '^Removing ' upgrade.log || report_failure "apt removed a package"
  is_control || [ -s "$apt_root/usr/lib/i386/link" ] || report_failure "the i386 library is gone"
  update_apt_lists
  ! apt-get -s full-upgrade | grep -E '^(Inst|Remv)' || report_failure "the upgrade to '$1' is offered again"
}
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same\nDepends: libdemo-common (= ${source:Version})' \
  'libdemo-common\nArchitecture: all\nMulti-Arch: foreign'
build_i386_library 1.0-1 original
build_binary main game 1 i386 'Depends: libdemo1 (>= 1.0)'
sign_suite main
publish_without_patch
create_apt_root
sed -i '/Sandbox::User/d' "$APT_CONFIG"
update_apt_lists
if is_control; then install_packages libdemo1; else install_packages libdemo1/main game:i386; fi
expect_upgrade original
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
expect_upgrade patched
echo secured >sources/demo/files/libdemo1/content
build_i386_library 1.0-1+deb13u1 secured
upload_security_update
expect_upgrade secured
report_pass "libdemo1 took the patch and the update"
