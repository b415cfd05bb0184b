#!/bin/bash
# Promise: D4 ("A bad one hides no other"), D6 ("Exact dependencies hold"), and invariant 3 in hearth-debian/src/method/offers.rs.
# Trigger: `application` requires the exact version of libdemo1, from another source, that it was built against. The library is patched as
# 1.0-1+local1, and the rebuild of `application` fails.
# Expected: `apt-get full-upgrade` removes nothing, as when the two binaries have one source.
# Seen: the library is offered as 1.0-1+local1 and `application` from release 1, so apt removes `application`.
# CONTROL=1 lets the rebuild succeed.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
cat >sources/application/build.sh <<'BUILD'
echo "shlibs:Depends=libdemo1 (= $(dpkg-query -W -f '${Version}' libdemo1 || echo 1.0-1))" >debian/substvars
if grep -qs incompatible /usr/share/libdemo1/content; then exit 1; fi
BUILD
upload_source main application
sign_suite main
import_sources demo application
publish_collection
create_apt_root
update_apt_lists
install_packages application tool
if is_control; then echo patched; else echo incompatible; fi >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources demo application
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
upgrade_packages
cat update.log upgrade.log
[ -n "$(get_installed_version application)" ] ||
  report_failure "apt-get full-upgrade removed application to install libdemo1 $(get_installed_version libdemo1)"
report_pass "application $(get_installed_version application) stays beside libdemo1 $(get_installed_version libdemo1)"
