#!/bin/bash
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: a machine with `APT::Default-Release "main"` also lists the next release's suite `next-security`, which has tool
# 1.0-2+deb14u1. It installs the channel's 1.0-1+local1. Debian releases 1.0-1+deb13u1 in `main`.
# Expected: apt installs the update as 1.0-1+local1+~r0.
# Seen: nothing is offered, and there is no warning.
# Cause: hearth-debian/src/method/archive_update.rs, list_archive_versions, keeps each suite whose name contains `security` or
# `updates`, also that of another release with a lower priority, and fetch_archive_stanzas takes only the highest version.
# CONTROL=1 omits `next-security` from apt's sources.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
build_binary next-security tool 1.0-2+deb14u1 amd64 'Source: demo'
sign_suite next-security
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
mkdir -p apt/etc/apt/apt.conf.d
echo 'APT::Default-Release "main";' >apt/etc/apt/apt.conf.d/10default
create_apt_root
is_control || echo "deb [signed-by=$work_directory/keyring.gpg] $mirror_url next-security main" >>"$apt_root/etc/apt/sources.list"
update_apt_lists
install_packages tool
[ "$(read_content tool)" = patched ] || report_setup_error "apt installed tool $(get_installed_version tool)"
echo secured >sources/demo/files/tool/content
upload_security_update
upgrade_packages
apt-cache policy tool
[ "$(read_content tool)" = secured ] ||
  report_failure "tool $(get_installed_version tool) hides the update, and apt-get update gave $(grep -c '^W:' update.log) warnings"
report_pass "tool $(get_installed_version tool) has the update"
