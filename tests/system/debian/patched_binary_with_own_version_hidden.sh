#!/bin/bash
# Promise: D6, "apt sees a higher version exactly when the content changes."
# Trigger: debian/rules gives the binary a version of its own (dpkg-gencontrol -v, as gcc-defaults does). The source is imported with
# a patch that has a changelog entry.
# Expected: the patched file has a higher version than the archive's, and apt installs it.
# Got: it has the archive's version and no revision, so apt installs the archive's unpatched file.
# CONTROL=1 leaves out the changelog entry.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
sed -i 's/dpkg-gencontrol/& -v14.2.0-1/' sources/demo/debian/rules
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo fixed >b/files/tool/content
is_control || add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources demo
publish_collection
create_apt_root
update_apt_lists
install_packages tool
grep -q fixed "$apt_root/usr/share/tool/content" ||
  report_failure "the channel offers the patched tool as $(get_offered_version tool), and apt installed the archive's unpatched $(get_installed_version tool)"
report_pass "apt installed the patched tool $(get_installed_version tool)"
