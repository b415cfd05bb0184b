#!/bin/bash
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: a machine installs a patch to the upstream release 1.3-1 from staging, and changes to stable, which never had it. Debian releases
# 1.0-1+deb13u1, and both channels publish it without the patch.
# Expected: apt installs the update, since no channel offers 1.3-1 any longer.
# Seen: 1.3-1 hides it without a warning, because stable offers some build of that binary.
# CONTROL=1 gives the patch the version 1.0-1+local1.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
publish_without_patch
promote_release() { hearth -q promote staging stable >promote.log 2>&1 || report_setup_error "promote failed: $(cat promote.log)"; sleep 3; }
promote_release
echo patched >b/files/tool/content
version=1.3-1
! is_control || version=1.0-1+local1
add_changelog_entry b demo $version
publish_patch
create_apt_root
update_apt_lists
install_packages tool
hearth -q --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --channel stable >/dev/null || report_setup_error "setup-apt failed"
echo 'echo secured >files/tool/content' >sources/demo/build.sh
upload_security_update
publish_without_patch
promote_release
upgrade_packages
apt-cache policy tool
[ "$(read_content tool)" = secured ] ||
  report_failure "tool $(get_installed_version tool) hides the update, and apt-get update gave $(grep -c '^W:' update.log) warnings"
report_pass "tool $(get_installed_version tool) has the update"
