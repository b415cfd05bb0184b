#!/bin/bash
# CI: skipped, it is slow
# Promise: apt installs no build with a yanked patch (D8).
# Trigger: a program embeds a file of a patched library. The maintainer yanks the library's patch, and `follow` does not run.
# Expected: a new machine gets a program without the patch.
# CONTROL=1 yanks the program too.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
set_up_faulty_library
import_sources --all --rebuild changed
publish_collection
names=(library)
! is_control || names+=(program)
for name in "${names[@]}"; do
  hearth yank "$name" 1.0-1+~r1 --channel staging --message faulty >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
done
create_apt_root
update_apt_lists
install_packages program
! grep -qx faulty "$apt_root/usr/share/program/content" || report_failure "program $(get_installed_version program) has the yanked patch"
report_pass "program $(get_installed_version program) lacks the yanked patch"
