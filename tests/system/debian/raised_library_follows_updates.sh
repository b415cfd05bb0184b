#!/bin/bash
# Promise: D6 and D8.
# Trigger: Debian rebuilds an installed library for i386 alone, twice. The maintainer yanks the version that apt then shows,
# and publishes a correction. Debian then rebuilds the library for amd64, and releases a security update.
# Expected: one `apt-get full-upgrade` installs each change for both architectures, and a second one installs nothing.
# Seen: apt keeps both instances back from the first rebuild on.
# CONTROL=1 omits the rebuilds.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
# Usage: check_upgrade NATIVE_CONTENT
check_upgrade() {
  upgrade_packages
  [ "$(read_content libdemo1) $(cat "$apt_root/usr/lib/i386/library")" = "$1 $i386_version" ] ||
    report_failure "expected the $1 library and the i386 file $i386_version: $(cat upgrade.log)"
  [ -n "$(get_installed_version tool)" ] || report_failure "apt removed tool"
  upgrade_packages
  grep -q '^0 upgraded.* 0 not upgraded' upgrade.log || report_failure "the second upgrade is not empty: $(cat upgrade.log)"
}
# Usage: upload_rebuild VERSION ARCHITECTURE PATH. The file PATH has VERSION as its content.
upload_rebuild() {
  mkdir -p "trees/libdemo1/${3%/*}"
  echo "$1" >"trees/libdemo1/$3"
  build_binary main libdemo1 "$1" "$2" "Source: demo (${1%+b*})" 'Multi-Arch: same'
  sleep 1
  sign_suite main
}
upload_i386_file() { i386_version=$1; upload_rebuild "$1" i386 usr/lib/i386/library; }
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
upload_i386_file 1.0-1
echo faulty >b/files/libdemo1/content
publish_patch
create_apt_root
update_apt_lists
install_packages libdemo1/main libdemo1:i386 tool
for version in 1.0-1+b1 1.0-1+b2; do
  is_control || upload_i386_file $version
  check_upgrade faulty
done
yank_version libdemo1 "$(get_installed_version libdemo1:amd64)"
update_apt_lists
grep -q '^W:.*yanked' update.log || report_failure "the yank does not cover the installed build"
echo corrected >b/files/libdemo1/content
publish_patch
check_upgrade corrected
if ! is_control; then
  build_binary main tool 1.0-1+b2 amd64 'Source: demo (1.0-1)' 'Depends: libdemo1 (= 1.0-1+b2)'
  upload_rebuild 1.0-1+b2 amd64 usr/share/libdemo1/content
  check_upgrade 1.0-1+b2
fi
echo 'echo secured >files/libdemo1/content' >sources/demo/build.sh
upload_security_update
upload_i386_file 1.0-1+deb13u1
check_upgrade secured
report_pass "both instances of libdemo1 followed every change"
