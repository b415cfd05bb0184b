#!/bin/bash
# Promise: D6, and docs/apt.md#versions.
# Trigger: the channel's `application` is built against a patched library of another source. Debian releases 1.0-1+deb13u1.
# Expected: `application` returns to a build for the unpatched library, and both have the patch after the next import.
# CONTROL=1 omits the security update.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any'
create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
cat >sources/application/build.sh <<'BUILD'
echo "shlibs:Depends=libdemo1 (>= $(dpkg-query -W -f '${Version}' libdemo1 || echo 1.0-1))" >debian/substvars
if [ -d /usr/share/libdemo1 ]; then cp /usr/share/libdemo1/content files/application/; fi
BUILD
upload_source main application
sign_suite main
import_sources demo application
# Usage: check_upgrade LIBRARY_CONTENT
check_upgrade() {
  upgrade_packages
  [ "$(read_content application) $(read_content libdemo1)" = "$1 $1" ] ||
    report_failure "application is built for the $(read_content application) library, and libdemo1 is $(read_content libdemo1); expected $1"
  upgrade_packages
  grep -q '^0 upgraded' upgrade.log || report_failure "an upgrade without a change installed $(get_installed_version application)"
}
# Usage: publish_library_patch VERSION
publish_library_patch() {
  unpack_source "archive/pool/main/demo_$1.dsc"
  echo patched >b/files/libdemo1/content
  add_changelog_entry b demo "$1+local1"
  publish_patch
}
publish_library_patch 1.0-1
create_apt_root
update_apt_lists
install_packages application
if ! is_control; then
  upload_security_update
  check_upgrade original
  publish_library_patch 1.0-1+deb13u1
fi
check_upgrade patched
report_pass "application $(get_installed_version application) has followed its library"
