#!/bin/bash
# CI: required
# Promise: D8, "A yank of a patched binary covers every build with that patch", and D4.
# Trigger: release 1 has a good patch, which the maintainer yanks as `demo 1.0-1+~r1`. Release 2 changes the patch, breaks `data` and
# leaves `tool` unchanged. The maintainer yanks `demo 1.0-1+~r2`, and repeats the first command with --undo.
# Expected: release 2 stays yanked and apt installs `data` of release 1, as with 4ae497b.
# Got: --undo withdraws both yanks, and apt installs the faulty `data` 1.0-1+~r2.
# CONTROL=1 changes `tool` in release 2 too.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any' 'data\nArchitecture: all'
echo patched >b/files/data/content
publish_patch
yank_version demo 1.0-1+~r1
echo faulty >b/files/data/content
! is_control || echo changed >b/files/tool/content
publish_patch
yank_version demo 1.0-1+~r2
hearth yank --undo demo 1.0-1+~r1 --channel staging >undo.log 2>&1 || report_setup_error "--undo failed: $(cat undo.log)"
sleep 5
create_apt_root
update_apt_lists
install_packages data
[ "$(read_content data)" = patched ] ||
  report_failure "apt installed data $(get_installed_version data) with the content '$(read_content data)' after: $(cat undo.log)"
report_pass "apt installed data $(get_installed_version data)"
