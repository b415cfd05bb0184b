#!/bin/bash
# Promise: D8, "A yank of a patched binary covers every build with that patch, but not its correction."
# Trigger: `tool` depends on libdemo1 (= ${binary:Version}). A patch of the library breaks `tool`, and the maintainer yanks
# `tool 1.0-1+~r2`. The corrected patch has the same changelog entry, and changes only the library.
# Expected: a machine with the faulty library gets the correction, as with 4ae497b.
# Got: the unchanged file of `tool` stays yanked, so the corrected library is withheld too. The machine keeps the faulty one.
# CONTROL=1 yanks by the source's name.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})' 'libdemo1\nArchitecture: any'
publish_without_patch
echo faulty >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
if is_control; then yank_version demo 1.0-1+~r2; else yank_version tool 1.0-1+~r2; fi
echo corrected >b/files/libdemo1/content
publish_patch
upgrade_packages
cat publish.log update.log
[ "$(read_content libdemo1)" = corrected ] ||
  report_failure "libdemo1 $(get_installed_version libdemo1) is '$(read_content libdemo1)' after the correction; the channel offers $(get_offered_version libdemo1)"
report_pass "libdemo1 $(get_installed_version libdemo1) is corrected"
