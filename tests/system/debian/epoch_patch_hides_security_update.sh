#!/bin/bash
# Promise: "No installed revision, raised version or patch's version hides an update from the archive" in docs/debian.md, whose one
# exception is a later upstream release.
# Trigger: a patch of 1.0-1 has the changelog entry 1:1.0-1+local1, the same upstream release. Debian releases 1.0-1+deb13u1.
# Expected: apt installs the security update.
# Seen: apt keeps the patched build, without a warning.
# CONTROL=1 omits the epoch.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
version=1:1.0-1+local1
! is_control || version=1.0-1+local1
add_changelog_entry b demo $version
publish_patch
create_apt_root
update_apt_lists
install_packages tool
check_security_update
report_pass "tool $(get_installed_version tool) has the security update"
