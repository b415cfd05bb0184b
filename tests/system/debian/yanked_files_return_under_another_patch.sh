#!/bin/bash
# Promise: D3 and D8, apt does not install a yanked `.deb`.
# Trigger: `tool` depends on `data`, and is identical in releases 1 and 2. A machine has the lists of release 1 when `tool` is yanked with
# --release 2. That yank is withdrawn, the source is yanked, and its patch is written again with other modification times.
# Expected: the old lists install nothing, --undo restores both releases, and the identical files of release 3 stay yanked.
# Got: apt installs the yanked files.
# CONTROL=1 yanks each release, and does not write the patch again.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any\nDepends: data' 'data\nArchitecture: all'
echo first >b/files/data/content
publish_patch
create_apt_root
update_apt_lists
echo second >b/files/data/content
publish_patch
! is_control || yank_version tool 1.0-1+~r1 --release 1
yank_version tool 1.0-1+~r1 --release 2
! apt-get install -y tool >install.log 2>&1 || report_failure "apt installed the yanked tool from its old lists"
grep -q yanked install.log || report_setup_error "apt failed: $(cat install.log)"
! hearth install demo:tool --release 1 >install.log 2>&1 || report_failure "hearth installed the yanked tool"
grep -q yanked install.log || report_setup_error "hearth install failed: $(cat install.log)"
for release in 2 ${CONTROL:+1}; do
  hearth yank --undo tool 1.0-1+~r1 --release "$release" --channel staging >undo.log 2>&1 || report_failure "--undo failed: $(cat undo.log)"
done
yank_version demo 1.0-1+~r2
if ! is_control; then
  touch b/files/data/content
  publish_patch
fi
update_apt_lists
install_packages tool
[ "$(get_installed_version tool)" = 1.0-1+~r1 ] || report_failure "--undo did not restore tool of release 1"
[ "$(read_content data)" = first ] || report_failure "apt installed the yanked data $(get_installed_version data)"
report_pass "the yanked files were refused"
