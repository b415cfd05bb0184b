#!/bin/bash
# CI: required
# Promise: D8, "A yank of a patched binary covers every build with that patch, but not its correction."
# Trigger: `tool` depends on its sibling `data`. A patch breaks `tool`, which is yanked. The documented `diff -ruNa a b` writes the
# same patch again, with other modification times in its headers. Every `.deb` of the new release is identical.
# Expected: `tool` stays yanked, since no sibling corrects it.
# Got: apt installs the yanked file under the yanked version.
# CONTROL=1 omits the dependency.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
relation='\nDepends: data'
! is_control || relation=
set_up_demo "tool\nArchitecture: any$relation" 'data\nArchitecture: all'
echo faulty >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
yank_version tool 1.0-1+~r1
touch b/files/tool/content
write_patch demo
import_sources demo
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || grep -qi yank publish.log ||
  report_setup_error "publish failed: $(cat publish.log)"
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" != faulty ] || report_failure "apt installed the faulty tool $(get_installed_version tool) after: $(cat yank.log)"
report_pass "apt installed tool $(get_installed_version tool)"
