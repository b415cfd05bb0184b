#!/bin/bash
# Promise: D6, and docs/apt.md#versions.
# Trigger: a machine has a patch with the changelog entry 1.0-1+local1. The network stops, and Debian releases 1.0-1+deb13u1.
# Expected: `apt-get upgrade` takes the update.
# CONTROL=1 keeps the network running.
# CI: required
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" = patched ] || report_setup_error "apt installed tool $(get_installed_version tool)"
is_control || hearth devnet down --directory devnet >/dev/null 2>&1
echo 'echo secured >files/tool/content' >sources/demo/build.sh
upload_security_update
apt-get update -o Acquire::Retries=0
apt-get upgrade -y
[ "$(read_content tool)" = secured ] || report_failure "tool $(get_installed_version tool) hides the update"
report_pass "tool $(get_installed_version tool) has the update"
