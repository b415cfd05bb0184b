#!/bin/bash
# Promise: D4, and "A binary of another source falls back too" in docs/apt.md.
# Trigger: a machine has release 1, where `application` requires the exact version of libdemo1. Release 2 has the patch +local1.
# Release 3 has one without a changelog entry, in which `tool` is disputed, so its sibling libdemo1 falls back to release 2.
# Expected: `application` falls back to release 2 too, or the library is held back.
# Seen: `application` is offered from release 3 and requires 1.0-1, so `apt-get full-upgrade` removes it.
# CONTROL=1 keeps `tool` reproducible.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
operator_count=4 set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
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
install_packages application tool
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
unpack_source archive/pool/main/demo_1.0-1.dsc
echo corrected >b/files/libdemo1/content
is_control || write_irreproducible_build b
write_patch demo
import_sources demo application
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
upgrade_packages
cat update.log upgrade.log
[ -n "$(get_installed_version application)" ] || report_failure "apt-get full-upgrade removed application for libdemo1 $(get_installed_version libdemo1)"
report_pass "application stays, with libdemo1 $(get_installed_version libdemo1)"
