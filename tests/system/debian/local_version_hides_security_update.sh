#!/bin/bash
# Promise: D6 (the channel's file is below the archive's `+deb13u1`).
# Trigger: a patch with the changelog entry 1.0-1+local1, as in the example of docs/debian.md, is published and then removed.
# A machine has the unpatched build. Debian releases 1.0-1+deb13u1.
# Expected: `apt-get upgrade` takes the security update.
# Got: the machine keeps the unpatched, vulnerable content as 1.0-1+local1+~r3, with no warning.
# CONTROL=1 publishes the patch without a changelog entry.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
import_sources demo
publish_collection
echo patched >b/files/tool/content
is_control || add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources
publish_collection
rm collection/patches/demo.patch
import_sources
publish_collection
create_apt_root
update_apt_lists
install_packages tool
add_changelog_entry sources/demo demo 1.0-1+deb13u1
echo secured >sources/demo/files/tool/content
upload_source main demo
sleep 1
sign_suite main
update_apt_lists
apt-get upgrade -y >upgrade.log 2>&1
grep -q secured "$apt_root/usr/share/tool/content" ||
  report_failure "apt-get upgrade ignores 1.0-1+deb13u1 without a warning; tool is $(get_installed_version tool) with the content '$(cat "$apt_root/usr/share/tool/content")'"
report_pass "tool is $(get_installed_version tool)"
