#!/bin/bash
# Promise: D8, "A yank of a patched binary covers every build with that patch".
# Trigger: release 1 has a good patch as 1.0-1+local1. Release 2 extends it, with the same changelog entry, and breaks `data`. The file of
# `tool` is unchanged. The maintainer yanks `tool 1.0-1+local1`, the version that apt shows for the latest release.
# Expected: the current patch is yanked, as with 4ae497b, or `yank` reports that the version is ambiguous.
# Got: "Yanked", but of the good patch of release 1. apt installs the faulty `data`.
# CONTROL=1 passes --release 2.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any' 'data\nArchitecture: all'
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
echo faulty >b/files/data/content
publish_patch
create_apt_root
update_apt_lists
options=()
! is_control || options=(--release 2)
if ! hearth yank tool "$(get_offered_version tool)" "${options[@]}" --channel staging --message faulty >yank.log 2>&1; then
  grep -q 'several patches' yank.log || report_setup_error "yank failed: $(cat yank.log)"
  report_pass "yank reported the ambiguity"
fi
sleep 5
update_apt_lists
install_packages data
[ "$(read_content data)" != faulty ] ||
  report_failure "after '$(cat yank.log)', apt installed the faulty data $(get_installed_version data) of the recipe with $(grep -m1 ^version collection/debian/packages/demo.toml)"
report_pass "data $(get_installed_version data) does not have the current patch"
