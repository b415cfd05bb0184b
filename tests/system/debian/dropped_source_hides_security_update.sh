#!/bin/bash
# CI: required
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: a machine installs a patch as 1.0-1+local1, and then the build without it. The maintainer drops the source, which no longer
# has a patch, from the channel. Debian releases a security update.
# Expected: `apt-get full-upgrade` installs it.
# Got: the machine keeps the unpatched, vulnerable 1.0-1 as 1.0-1+local1+~r2, without a warning.
# CONTROL=1 keeps the source in the channel.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
create_source other 1.0-1 'other\nArchitecture: any'
upload_source main other
sign_suite main
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
publish_without_patch
upgrade_packages
is_control || rm collection/debian/packages/demo.toml
import_sources other
publish_collection
echo 'echo secured >files/tool/content' >sources/demo/build.sh
upload_security_update
upgrade_packages
[ "$(read_content tool)" = secured ] ||
  report_failure "tool $(get_installed_version tool) has the content '$(read_content tool)'; warnings: $(grep -c ^W: update.log)"
report_pass "tool $(get_installed_version tool) has the security update"
