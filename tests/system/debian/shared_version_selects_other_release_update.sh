#!/bin/bash
# Promise: D6, and "Only the suites of the highest priority count, and the -security and -updates suites of their release" in docs/apt.md.
# Trigger: a machine with `APT::Default-Release` also lists the next release, which has the same tool 1.0-1. It has installed the channel's
# 1.0-1+local1. Each release gets a security update.
# Expected: apt installs the update of the default release, 1.0-1+deb13u1.
# Seen: it installs the next release's 1.0-1+deb14u1. With NEXT_VERSION=1.0-2, it installs no update and gives no warning.
# CONTROL=1 omits tool 1.0-1 from the next release.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
mkdir -p archive/pool/next trees/tool/usr/share/tool
is_control || cp archive/pool/main/tool_1.0-1_amd64.deb archive/pool/next/
sign_suite next
echo next-release >trees/tool/usr/share/tool/content
build_binary next-security tool "${NEXT_VERSION:-1.0-1+deb14u1}" amd64 'Source: demo'
sign_suite next-security
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
mkdir -p apt/etc/apt/apt.conf.d
echo 'APT::Default-Release "/^main(|-security)$/";' >apt/etc/apt/apt.conf.d/10default
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" = patched ] || report_setup_error "apt installed tool $(get_installed_version tool)"
mkdir -p trees/tool/usr/share/tool
echo secured >trees/tool/usr/share/tool/content
build_binary main-security tool 1.0-1+deb13u1 amd64 'Source: demo'
sign_suite main-security
for suite in main-security next next-security; do
  echo "deb [signed-by=$work_directory/keyring.gpg] $mirror_url $suite main" >>"$apt_root/etc/apt/sources.list"
done
upgrade_packages
apt-cache policy tool
[ "$(read_content tool)" = secured ] ||
  report_failure "tool $(get_installed_version tool) has the content '$(read_content tool)': $(grep -m1 '^W:' update.log)"
report_pass "tool $(get_installed_version tool) has the update of the default release"
