#!/bin/bash
# CI: required
# Promise: D6, and "If `apt update` changes the archive's lists, a hook updates the channel a second time" in docs/apt.md.
# Trigger: the channel has tool 1.0-1+local1, and the archive has 1.0-1+deb13u1. A machine runs `apt-get update` and deletes apt's
# lists, as each layer of a container image does. It then runs `apt-get update && apt-get install tool`.
# Expected: apt installs the security update, as it would have after the first update.
# Seen: it installs the vulnerable 1.0-1+local1 without a warning.
# Cause: hearth-debian/src/scripts/refresh.sh compares the lists with those of its own last run, not with those that the method read.
# CONTROL=1 keeps the lists.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_i386.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
echo secured >sources/demo/files/tool/content
upload_security_update
create_apt_root
update_apt_lists
is_control || rm -rf "$apt_root"/var/lib/apt/lists/*
update_apt_lists
install_packages tool
[ "$(read_content tool)" = secured ] ||
  report_failure "apt installed tool $(get_installed_version tool) without the update, after $(grep -c '^W:' update.log) warnings"
report_pass "tool $(get_installed_version tool) has the update"
