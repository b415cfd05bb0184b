#!/bin/bash
# Promise: D4 (apt gets the newest earlier accepted build, and a bad one hides no other).
# Trigger: release 2 patches libdemo1 and rebuilds `application`, which requires its exact version. In release 3 only `application` fails.
# A machine with release 1 upgrades.
# Expected: it gets the patched library and `application` of release 2.
# Seen: the patch is held back because of the installed `application`, which release 2 would replace.
# CONTROL=1 omits release 3.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any'
create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
cat >sources/application/build.sh <<'BUILD'
echo "shlibs:Depends=libdemo1 (= $(dpkg-query -W -f '${Version}' libdemo1 || echo 1.0-1))" >debian/substvars
BUILD
upload_source main application
sign_suite main
import_sources demo application
publish_collection
create_apt_root
update_apt_lists
install_packages application
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources demo application
publish_collection
if ! is_control; then
  unpack_source archive/pool/main/application_1.0-1.dsc
  echo 'exit 1' >>b/build.sh
  write_patch application
  import_sources demo application
  hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
fi
upgrade_packages
cat update.log upgrade.log
[ -n "$(get_installed_version application)" ] || report_failure "apt-get full-upgrade removed application"
[ "$(read_content libdemo1)" = patched ] || report_failure "libdemo1 stays at $(get_installed_version libdemo1): $(grep '^W:' update.log)"
report_pass "libdemo1 $(get_installed_version libdemo1) has the patch"
