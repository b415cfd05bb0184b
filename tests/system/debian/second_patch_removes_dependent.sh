#!/bin/bash
# Promise: D4, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: a machine has libdemo1 1.0-1+local1 and `application`, which requires that exact version. The next release has +local2,
# against which `application` fails to build.
# Expected: `application` stays installed.
# Seen: it is offered, and `apt-get full-upgrade` removes `application`.
# CONTROL=1 lets `application` build.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
# Usage: publish_library_patch VERSION CONTENT
publish_library_patch() {
  echo "$2" >b/files/libdemo1/content
  add_changelog_entry b demo "$1"
  write_patch demo
  import_sources demo application
  hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
}
set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
cat >sources/application/build.sh <<'BUILD'
if grep -qs incompatible /usr/share/libdemo1/content; then exit 1; fi
echo "shlibs:Depends=libdemo1 (= $(dpkg-query -W -f '${Version}' libdemo1 || echo 1.0-1))" >debian/substvars
BUILD
upload_source main application
sign_suite main
import_sources demo application
publish_collection
publish_library_patch 1.0-1+local1 patched
create_apt_root
update_apt_lists
install_packages application tool
[ "$(read_content libdemo1)" = patched ] || report_setup_error "apt installed libdemo1 $(get_installed_version libdemo1)"
content=incompatible
! is_control || content=corrected
publish_library_patch 1.0-1+local2 $content
upgrade_packages
cat update.log upgrade.log
[ -n "$(get_installed_version application)" ] || report_failure "apt-get full-upgrade removed application for libdemo1 $(get_installed_version libdemo1)"
report_pass "application stays, with libdemo1 $(get_installed_version libdemo1)"
