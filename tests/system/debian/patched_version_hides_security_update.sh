#!/bin/bash
# Promise: D6, no version of the channel hides a security update.
# Trigger: a machine installs a patch as 1.0-1+local1. Debian releases 1.0-1+deb13u1, which the maintainer imports later. A second
# machine does not upgrade until the channel has dropped the source with its patch. A third then changes its channel.
# Expected: all get the update, and the first gets the patch again with the import.
# Got: all keep the vulnerable file.
# CONTROL=1 omits the changelog entry.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
create_source other 1.0-1 'other\nArchitecture: any'
upload_source main other
echo patched >b/files/tool/content
is_control || add_changelog_entry b demo 1.0-1+local1
publish_patch
for machine in third second first; do
  create_apt_root $machine
  update_apt_lists
  install_packages tool
done
echo 'touch files/tool/secured' >sources/demo/build.sh
upload_security_update
update_apt_lists
is_control || grep -q 'replaces the patched tool' update.log || report_failure "the first update gave no warning: $(cat update.log)"
apt-get upgrade -y >upgrade.log 2>&1
[ -f "$apt_root/usr/share/tool/secured" ] || report_failure "tool $(get_installed_version tool) hides the update"
update_apt_lists
! apt-get -s upgrade | grep ^Inst || report_failure "the update is offered again"
import_sources
publish_collection
upgrade_packages
[[ $(read_content tool) == patched && -f $apt_root/usr/share/tool/secured ]] || report_failure "tool $(get_installed_version tool) lacks the patch or the update"
rm collection/debian/packages/demo.toml collection/patches/demo.patch
import_sources other
publish_collection
apt_root=$work_directory/second APT_CONFIG=$work_directory/second/apt.conf
upgrade_packages
[ -f "$apt_root/usr/share/tool/secured" ] || report_failure "the dropped tool $(get_installed_version tool) hides the update"
hearth -q publish collection --channel stable --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed"
apt_root=$work_directory/third APT_CONFIG=$work_directory/third/apt.conf
hearth -q --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --channel stable >/dev/null || report_setup_error "setup-apt failed"
upgrade_packages
[ -f "$apt_root/usr/share/tool/secured" ] || report_failure "tool $(get_installed_version tool) of the other channel hides the update"
report_pass "all machines have the update"
