#!/bin/bash
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: a patch has the version that Debian's next upload gets too, here 1.0-1+deb13u1. Debian's sources are in sources.list.d.
# Expected: apt installs Debian's update.
# Seen: it keeps the patch, without a warning.
# CONTROL=1 gives the patch the version 1.0-1+local1.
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
echo 'echo secured >files/tool/content' >sources/demo/build.sh
upload_security_update
upgrade_packages
apt-cache policy tool
[ "$(read_content tool)" = secured ] ||
  report_failure "tool $(get_installed_version tool) hides the update, and apt-get update gave $(grep -c '^W:' update.log) warnings"
report_pass "tool $(get_installed_version tool) has the update"
