#!/bin/bash
# CI: required
# Promise: D6, a revision keeps the relations between packages.
# Trigger: as in debian/revision_defeats_replaces.sh, and an unrelated repository has a package with one Latin-1 byte in its stanza.
# Expected: `apt-get update` gives no warning, and `apt-get install successor` succeeds.
# Seen: every update warns "a version may hide an update from the archive: invalid utf-8", and dpkg fails with "trying to overwrite".
# Cause: hearth-debian/src/method/privileges.rs, run_program, requires UTF-8 of the whole output of `apt-cache dumpavail`.
# CONTROL=1 encodes the character as UTF-8.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_i386.sh"
set_up_demo 'tool\nArchitecture: any'
mkdir -p trees/successor/usr/share/tool
echo successor >trees/successor/usr/share/tool/content
build_binary main successor 1 amd64 'Replaces: tool (<= 1.0-1)'
vendor=$'M\xfcller'
! is_control || vendor=$'M\xc3\xbcller'
build_binary vendor driver 1 amd64 "Origin: $vendor"
sign_suite main
sign_suite vendor
publish_without_patch
create_apt_root
echo "deb [signed-by=$work_directory/keyring.gpg] $mirror_url vendor main" >>"$apt_root/etc/apt/sources.list"
update_apt_lists
install_packages tool
update_apt_lists
warning=$(grep -m1 '^W:.*utf-8' update.log)
apt-get install -y successor >install.log 2>&1 || report_failure "apt-get install exited $? after the warning '${warning##*Release: }'"
[ -z "$warning" ] || report_failure "$warning"
report_pass "successor is installed"
