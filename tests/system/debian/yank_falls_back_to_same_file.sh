#!/bin/bash
# CI: required
# Promise: D4 and D3: apt does not install a yanked `.deb`.
# Trigger: `tool` depends on its sibling `data`. The patch of release 1 breaks `tool`; release 2 extends it and changes only `data`.
# `yank tool 1.0-1+~r1` reports the ambiguity, so the maintainer selects the latest release with --release 2.
# Expected: apt no longer installs that file.
# Got: "Yanked", but apt falls back to release 1 and installs the same file under the same version.
# CONTROL=1 omits the dependency.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
relation='\nDepends: data'
! is_control || relation=
set_up_demo "tool\nArchitecture: any$relation" 'data\nArchitecture: all'
echo faulty >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
echo patched >b/files/data/content
publish_patch
yank_version tool 1.0-1+~r1 --release 2
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" != faulty ] || report_failure "apt installed the faulty tool $(get_installed_version tool) after: $(cat yank.log)"
report_pass "apt installed tool $(get_installed_version tool)"
