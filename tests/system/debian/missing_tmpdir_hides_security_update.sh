#!/bin/bash
# Promise: "No installed revision, raised version or patch's version hides an update from the archive" in docs/debian.md.
# Trigger: TMPDIR names a directory that does not exist, as libpam-tmpdir's /tmp/user/0 does in a chroot. apt then uses /tmp.
# Expected: apt installs the security update over the patch 1.0-1+local1.
# Seen: the method cannot create a temporary directory, warns, and offers no update.
# CONTROL=1 creates the directory.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
echo 'echo secured >files/tool/content' >sources/demo/build.sh
upload_security_update
! is_control || mkdir "$work_directory/temporary"
TMPDIR=$work_directory/temporary upgrade_packages
[ "$(read_content tool)" = secured ] || report_failure "tool $(get_installed_version tool) hides the update: $(grep ^W: update.log)"
report_pass "tool $(get_installed_version tool) has the security update"
