#!/bin/bash
# Promise: D8, "A yank of a patched binary covers every build with that patch".
# Trigger: a patched binary is yanked by the version that apt shows. Debian releases a security update, and the maintainer
# imports and publishes again. patches/demo.patch is unchanged.
# Expected: apt does not install a build with the yanked patch (or the import or the publication refuses it).
# Got: `apt-get upgrade` installs the yanked patch without a warning.
# CONTROL=1 leaves out the security update.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
import_sources demo
publish_collection
create_apt_root
update_apt_lists
install_packages tool
unpack_source archive/pool/main/demo_1.0-1.dsc
echo faulty-patch >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources
publish_collection
update_apt_lists
hearth yank tool "$(get_offered_version tool)" --channel staging --message 'deletes files' >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
if ! is_control; then
  add_changelog_entry sources/demo demo 1.0-1+deb13u1
  upload_source main-security demo
  sign_suite main-security
  suites+=(main-security)
fi
import_sources
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1
[[ $? == [03] ]] || report_setup_error "publish failed: $(cat publish.log)"
sleep 5
update_apt_lists
apt-get upgrade -y >upgrade.log 2>&1
! grep -q faulty-patch "$apt_root/usr/share/tool/content" ||
  report_failure "after '$(cat yank.log)', apt-get upgrade installed the same patch as tool $(get_installed_version tool)"
report_pass "tool $(get_installed_version tool) does not have the yanked patch"
