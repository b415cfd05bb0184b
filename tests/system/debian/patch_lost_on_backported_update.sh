#!/bin/bash
# Promise: D11, "A patch carries over to a security update without its outdated changelog entry."
# Trigger: the patch has a changelog entry on top of 1.0-1~deb13u1. The security update 1.1-1~deb13u1 is a new backport from
# unstable, so its changelog lacks the heading of 1.0-1~deb13u1. The patch's other hunk still applies.
# Expected: the update is built with the patch.
# Got: the build empties debian/changelog, fails on the outdated changelog hunk, and apt drops the patch or the update.
# CONTROL=1 keeps that heading in the update's changelog.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
cp sources/demo/debian/changelog unstable.changelog
add_changelog_entry sources/demo demo 1.0-1~deb13u1
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1~deb13u1.dsc
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1~deb13u1+local1
write_patch demo
import_sources demo
publish_collection
is_control || cp unstable.changelog sources/demo/debian/changelog
add_changelog_entry sources/demo demo 1.1-1
add_changelog_entry sources/demo demo 1.1-1~deb13u1
upload_source main demo
sign_suite main
import_sources
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
create_apt_root
update_apt_lists
install_packages tool
version=$(get_installed_version tool) content=$(cat "$apt_root/usr/share/tool/content")
[[ $version == 1.1-* && $content == patched ]] ||
  report_failure "apt installed tool $version with the content '$content'; the build's log: $(hearth -q logs demo --channel staging | grep -m1 'FAILED --')"
report_pass "tool $version has the patch"
