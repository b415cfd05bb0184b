#!/bin/bash
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: a machine with `APT::Default-Release "main"` also lists the suite `testing`, which has tool 1.0-2. It installs the channel's
# 1.0-1+local1. Debian releases 1.0-1+deb13u1 in `main`.
# Expected: apt installs the update as 1.0-1+local1+~r0.
# Seen: nothing is offered, and there is no warning.
# Cause: hearth-debian/src/method/archive_update.rs, fetch_archive_stanzas, takes the highest version of priority 500 or more, although
# apt never selects that of `testing` beside versions of priority 990.
# CONTROL=1 omits `testing` from apt's sources.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_i386.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
build_binary testing tool 1.0-2 amd64 'Source: demo'
sign_suite testing
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
mkdir -p apt/etc/apt/apt.conf.d
echo 'APT::Default-Release "main";' >apt/etc/apt/apt.conf.d/10default
create_apt_root
is_control || echo "deb [signed-by=$work_directory/keyring.gpg] $mirror_url testing main" >>"$apt_root/etc/apt/sources.list"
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
