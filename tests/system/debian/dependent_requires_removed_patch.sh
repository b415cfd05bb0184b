#!/bin/bash
# CI: required
# Promise: D4, and "A binary of another source falls back too if it requires a patch's version that is not offered" in docs/apt.md.
# Trigger: `application` is rebuilt against the patched libdemo1 1.0-1+local1, and requires that version. The next release removes the
# library's patch, and its build of `application` fails.
# Expected: `apt-get install application` takes the build of release 1.
# Seen: it is offered the build of release 2, and fails with "unmet dependencies".
# Cause: hearth-debian/src/dependents.rs, list_unsatisfied_builds, checks only dependencies whose latest build is refused.
# CONTROL=1 lets that build succeed.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_i386.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'libdemo1\nArchitecture: any'
create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
echo 'echo "shlibs:Depends=libdemo1 (>= $(dpkg-query -W -f "\${Version}" libdemo1 || echo 1.0-1))" >debian/substvars' >sources/application/build.sh
upload_source main application
sign_suite main
import_sources demo application
publish_collection
add_changelog_entry b demo 1.0-1+local1
publish_patch
rm collection/patches/demo.patch
unpack_source archive/pool/main/application_1.0-1.dsc
if is_control; then echo true; else echo false; fi >>b/build.sh
write_patch application
import_sources demo application
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
create_apt_root
update_apt_lists
apt-get install -y application >install.log 2>&1 ||
  report_failure "apt-get install exited $? for application $(get_offered_version application):$(grep -m1 Depends: install.log)"
report_pass "apt installed application $(get_installed_version application)"
