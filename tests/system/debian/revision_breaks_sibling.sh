#!/bin/bash
# Promise: D6, "Exact dependencies hold".
# Trigger: `tool` ties its sibling to one version with Breaks: data (<< ${source:Version}), data (>> ${source:Version}). Both are
# installed from a patch with the changelog entry 1.0-1+local1. The patch is corrected, and only `data` changes.
# Expected: `apt-get full-upgrade` installs the corrected `data` and keeps `tool`; both are built as 1.0-1+local1.
# Got: `data` gets a revision that the unrevised `tool` breaks, so apt cannot have both.
# CONTROL=1 leaves out the Breaks field.
. "$(dirname "$0")/../lib/debian.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
start_devnet
create_archive
breaks='\nBreaks: data (<< ${source:Version}), data (>> ${source:Version})'
! is_control || breaks=
create_source demo 1.0-1 "tool\nArchitecture: any$breaks" 'data\nArchitecture: all'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
add_changelog_entry b demo 1.0-1+local1
echo patched >b/files/data/content
write_patch demo
import_sources demo
publish_collection
create_apt_root
update_apt_lists
install_packages tool data
echo corrected >b/files/data/content
write_patch demo
import_sources
publish_collection
update_apt_lists
apt-get full-upgrade -y >upgrade.log 2>&1
cat upgrade.log
[ -n "$(get_installed_version tool)" ] && grep -q corrected "$apt_root/usr/share/data/content" ||
  report_failure "the channel offers tool $(get_offered_version tool) and data $(get_offered_version data); full-upgrade: $(grep ' upgraded, ' upgrade.log); 'apt-get install data' would: $(apt-get -s install data | grep '^Remv' | xargs)"
report_pass "tool $(get_installed_version tool) and the corrected data $(get_installed_version data) are installed"
