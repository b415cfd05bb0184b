#!/bin/bash
# Promise: D4, "For a pending, failed, disputed or yanked .deb, apt gets the newest earlier accepted build."
# Trigger: release 2 builds slowly and is accepted after release 3. A machine runs `apt-get update` between those two
# acceptances. Release 3 is then yanked.
# Expected: the machine is offered the build of release 2, as a new machine is.
# Got: the method never records that build, and offers the older one of release 1, which lacks the patch.
# CONTROL=1 leaves out the update between the two acceptances.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
import_sources demo
publish_collection
create_apt_root
unpack_source archive/pool/main/demo_1.0-1.dsc
echo release-2 >b/files/tool/content
echo 'sleep 12' >b/build.sh
write_patch demo
import_sources
hearth -q publish collection --channel staging >/dev/null || report_setup_error "publish failed"
sleep 2
rm b/build.sh
echo release-3 >b/files/tool/content
write_patch demo
import_sources
publish_collection
is_control || update_apt_lists
! hearth -q status demo --channel staging --release 2 --wait --timeout 0 >/dev/null 2>&1 || report_setup_error "release 2 was accepted too early"
for _ in $(seq 120); do hearth -q status --channel staging --release 2 --wait --timeout 1 >/dev/null 2>&1 && is_accepted=1 && break; sleep 1; done
[ -n "${is_accepted:-}" ] || report_setup_error "release 2 was not accepted"
hearth -q yank tool 1.0-1+~r3 --channel staging --message 'deletes files' >/dev/null || report_setup_error "yank failed"
sleep 5
update_apt_lists
install_packages tool
content=$(cat "$apt_root/usr/share/tool/content")
[ "$content" = release-2 ] || report_failure "apt installed tool $(get_installed_version tool) with the content '$content', expected 'release-2'; $(grep -m1 '^W:.*offered' update.log | sed 's/.*Release: //')"
report_pass "apt installed the build of release 2 as $(get_installed_version tool)"
