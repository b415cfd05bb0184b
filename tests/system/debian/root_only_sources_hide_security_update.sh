#!/bin/bash
# CI: required
# Promise: docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: only root can read sources.list, and the method runs as _apt. A machine has `tool` 1.0-1+local1 from c4c34014, which Debian updates.
# Expected: `apt-get full-upgrade` installs the update.
# Got: the method runs `apt-cache` as _apt, and the machine keeps the vulnerable file.
# CONTROL=1 leaves sources.list readable.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
sed -i '/Sandbox::User/d' "$APT_CONFIG"
is_control || chmod 600 "$apt_root/etc/apt/sources.list"
update_apt_lists
install_packages tool
echo 'for file in files/*/content; do echo secured >$file; done' >sources/demo/build.sh
upload_security_update
upgrade_packages
[ "$(read_content tool)" = secured ] || report_failure "tool $(get_installed_version tool) lacks the update: $(grep ^W: update.log)"
report_pass "tool $(get_installed_version tool) has the security update"
