#!/bin/bash
# CI: required
# Promise: D4, for a yanked .deb "apt gets the newest earlier accepted build. A bad one hides no other."
# Trigger: a patch gives `libdemo1` the version 1.0-1+local1. The source `application` is rebuilt against it, and so depends on
# `libdemo1 (>= 1.0-1+local1)`, as dpkg-shlibdeps writes for a new symbol. The publisher yanks the library's patch.
# Expected: `apt-get install application` takes the build of release 1, or the archive's.
# Seen: the library falls back, the dependent does not, and apt fails with "unmet dependencies".
# Cause: hearth-debian/src/siblings.rs, remove_conflicting_builds, checks relations only between binaries of one source.
# CONTROL=1 omits the yank.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
start_devnet
create_archive
create_source demo 1.0-1 'libdemo1\nArchitecture: any'
create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
echo 'echo "shlibs:Depends=libdemo1 (>= $(dpkg-query -W -f "\${Version}" libdemo1 || echo 1.0-1))" >debian/substvars' >sources/application/build.sh
upload_source main demo
upload_source main application
sign_suite main
import_sources demo application
publish_collection
unpack_source archive/pool/main/demo_1.0-1.dsc
echo faulty >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
is_control || yank_version libdemo1 1.0-1+local1
create_apt_root
update_apt_lists
apt-get install -y application >install.log 2>&1 ||
  report_failure "apt-get install exited $? for application $(get_offered_version application):$(grep -m1 Depends: install.log)"
report_pass "apt installed application $(get_installed_version application)"
