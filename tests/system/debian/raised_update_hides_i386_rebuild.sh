#!/bin/bash
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: both instances of libdemo1 have taken a security update above the patch 1.0-1+local1. Debian rebuilds it for i386 alone.
# Expected: apt installs the rebuilt i386 file.
# Seen: it keeps the old one.
# CONTROL=1 omits the security update, so that the rebuilds are of 1.0-1.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
build_i386_library 1.0-1 original
sign_suite main
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool=1.0-1 libdemo1=1.0-1 libdemo1:i386=1.0-1
upgrade_packages
version=1.0-1
if ! is_control; then
  version=1.0-1+deb13u1
  build_i386_library $version secured
  upload_security_update
  upgrade_packages
fi
for suffix in b1 b2; do
  mkdir -p trees/libdemo1/usr/lib/i386
  echo $suffix >trees/libdemo1/usr/lib/i386/library
  build_binary main libdemo1 $version+$suffix i386 "Source: demo ($version)" 'Multi-Arch: same'
  sleep 1
  sign_suite main
  upgrade_packages
  [ -n "$(get_installed_version tool)" ] || report_failure "apt-get full-upgrade removed tool"
  [ "$(cat "$apt_root/usr/lib/i386/library")" = $suffix ] ||
    report_failure "libdemo1:i386 $(get_installed_version libdemo1:i386) hides $version+$suffix"
done
upgrade_packages
grep -q '^0 upgraded' upgrade.log || report_failure "an upgrade without a change installed $(get_installed_version libdemo1:i386)"
report_pass "libdemo1:i386 $(get_installed_version libdemo1:i386) has the rebuild"
