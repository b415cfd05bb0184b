#!/bin/bash
# CI: skipped, it is slow
# Promise: under `follow`, no dependent keeps a yanked patch (docs/debian.md#failures).
# Trigger: a program embeds a file of a patched library. The maintainer yanks the library's patch, and later undoes that.
# Expected: apt gets a program without the patch, and then one with it.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
has_content() { apt-get update >update.log 2>&1 && apt-get install -y program >install.log 2>&1 && grep -qx "$1" "$apt_root/usr/share/program/content"; }
set_up_faulty_library
start_follow --all
create_apt_root
wait_until has_content faulty
version=$(get_offered_version library)
hearth yank library "$version" --channel staging --message faulty >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
wait_until has_content original
hearth yank library "$version" --channel staging --undo >yank.log 2>&1 || report_setup_error "the undo failed: $(cat yank.log)"
wait_until has_content faulty
report_pass "the program has followed the yank and its undo"
