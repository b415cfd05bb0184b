#!/bin/bash
# Promise: D6, and "a hook updates the channel a second time, so that these offers are current" in docs/apt.md.
# Trigger: a patch has the version of Debian's next upload. The machine runs one `apt-get update` and then upgrades.
# Expected: apt installs Debian's update.
# Seen: with the archive in sources.list.d, the upgrade fails with "Hash Sum mismatch".
# CONTROL=1 gives the patch the version 1.0-1+local1.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
version=1.0-1+deb13u1
! is_control || version=1.0-1+local1
add_changelog_entry b demo $version
publish_patch
create_apt_root
mv "$apt_root/etc/apt/sources.list" "$apt_root/etc/apt/sources.list.d/debian.list"
update_apt_lists
install_packages tool
echo "echo secured >files/tool/content" >sources/demo/build.sh
upload_security_update
update_apt_lists
apt-get full-upgrade -y >upgrade.log 2>&1 || report_failure "apt-get full-upgrade failed: $(grep -m1 '^E:' upgrade.log)"
[ "$(read_content tool)" = secured ] || report_failure "tool $(get_installed_version tool) hides the update"
report_pass "tool $(get_installed_version tool) has the update"
