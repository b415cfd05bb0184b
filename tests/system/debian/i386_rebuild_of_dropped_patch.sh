#!/bin/bash
# Promise: D6, and "A machine keeps the patched build of a dropped source until the archive's next update" in docs/apt.md.
# Trigger: both instances of libdemo1 and an exact dependent are installed with a patch. The channel drops the source. Debian rebuilds
# it for i386 alone three times, and the patch is yanked before the third.
# Expected: apt installs each rebuild and removes nothing. The amd64 file keeps its patch until the yank.
# Seen: the installed version hides every rebuild.
# CONTROL=1 keeps the source, and omits the third rebuild.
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
if ! is_control; then
  rm -r collection
  write_synthetic_package other 1
  publish_collection
fi
# Usage: check_rebuild SUFFIX AMD64_CONTENT
check_rebuild() {
  mkdir -p trees/libdemo1/usr/lib/i386
  echo "$1" >trees/libdemo1/usr/lib/i386/library
  build_binary main libdemo1 "1.0-1+$1" i386 'Source: demo (1.0-1)' 'Multi-Arch: same'
  sleep 1
  sign_suite main
  upgrade_packages
  [ -n "$(get_installed_version tool)" ] || report_failure "apt-get full-upgrade removed tool for $1"
  [ "$(cat "$apt_root/usr/lib/i386/library")" = "$1" ] || report_failure "libdemo1:i386 $(get_installed_version libdemo1:i386) hides $1"
  [ "$(read_content libdemo1)" = "$2" ] || report_failure "libdemo1:amd64 is $(read_content libdemo1) beside $1"
}
check_rebuild b1 patched
check_rebuild b2 patched
if ! is_control; then
  yank_version libdemo1 1.0-1+~r1 --release 1
  check_rebuild b3 original
fi
upgrade_packages
grep -q '^0 upgraded' upgrade.log || report_failure "an upgrade without a change installed $(get_installed_version libdemo1:i386)"
report_pass "libdemo1:i386 $(get_installed_version libdemo1:i386) has the last rebuild"
