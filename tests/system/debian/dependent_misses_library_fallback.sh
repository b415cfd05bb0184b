#!/bin/bash
# Promise: D4 (apt gets the newest earlier accepted build).
# Trigger: release 2 has libdemo1 1.0-1+local1 and `application`, which requires that exact version. In release 3 `application` fails
# against +local2. Release 4 has no changelog entry, and the library falls back because of a disputed sibling.
# Expected: after release 3, a machine with release 1 keeps `application`, and gets the latest library. After release 4 and a yank of +local2, a new machine gets the files of release 2.
# CONTROL=1 omits releases 3 and 4.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
# Usage: publish_library_patch VERSION CONTENT
publish_library_patch() {
  echo "$2" >b/files/libdemo1/content
  add_changelog_entry b demo "$1"
  write_patch demo
  import_sources demo application
  hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
}
operator_count=4 set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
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
create_apt_root
update_apt_lists
install_packages application tool
publish_library_patch 1.0-1+local1 patched
is_control || publish_library_patch 1.0-1+local2 incompatible
upgrade_packages
upgraded_state="$(read_content libdemo1) $(get_installed_version application)"
if ! is_control; then
  yank_version libdemo1 1.0-1+local2
  cp a/debian/changelog b/debian/
  echo corrected >b/files/libdemo1/content
  write_irreproducible_build b
  publish_patch
fi
create_apt_root new-apt
update_apt_lists
apt-get install -y application
new_state="$(read_content libdemo1) $(get_installed_version application)"
expected_states="${EXPECTED_UPGRADE_STATE:-incompatible 1.0-1+~r1}, patched 1.0-1+~r4"
! is_control || expected_states='patched 1.0-1+~r2, patched 1.0-1+~r2'
[ "$upgraded_state, $new_state" = "$expected_states" ] ||
  report_failure "the upgrade gave '$upgraded_state', and the new install '$new_state'"
report_pass "both machines have application"
