#!/bin/bash
# Promise: D6, and docs/apt.md#versions-that-a-patch-has-set.
# Trigger: a machine has 1.0-1+local1 from c4c34014, and the channel offers it Debian's update. In the next `apt-get update`, apt-cache fails.
# Expected: that update fails, and `apt-get upgrade` still takes Debian's update.
# CONTROL=1 lets apt-cache succeed.
# CI: required
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
echo 'echo secured >files/tool/content' >sources/demo/build.sh
upload_security_update
update_apt_lists
mkdir bin
is_control || ln -s /bin/false bin/apt-cache
PATH=$work_directory/bin:$PATH apt-get update
update_status=$?
apt-get upgrade -y
[ "$(read_content tool)" = secured ] || report_failure "tool $(get_installed_version tool) hides the update"
is_control || ((update_status == 100)) || report_failure "apt-get update exited $update_status"
report_pass "tool $(get_installed_version tool) has the update"
