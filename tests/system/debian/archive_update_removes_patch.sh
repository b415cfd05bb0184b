#!/bin/bash
# CI: skipped, it is slow
# Promise: a machine keeps the channel's patch (D2), and gets Debian's updates (D23).
# Trigger: Debian updates a patched source, and a machine upgrades before the maintainer's next import.
# Expected: the machine has the patch.
# CONTROL=1 imports and publishes the update first.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
publish_patch
create_apt_root
update_apt_lists
install_packages tool
upload_security_update
! is_control || publish_patch
upgrade_packages
[ "$(read_content tool)" = patched ] || report_failure "apt has replaced the patch with tool $(get_installed_version tool)"
report_pass "tool $(get_installed_version tool) has the patch"
