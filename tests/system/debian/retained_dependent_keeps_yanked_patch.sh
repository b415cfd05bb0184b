#!/bin/bash
# CI: skipped, it is slow
# Promise: under `follow`, the dependents of a yanked patch get a fallback (D14; docs/debian.md#failures).
# Trigger: a program embeds a patched library. The archive has a new source of the program but no binary of it yet, so that keeps its
# recipe. The maintainer yanks the patch.
# Expected: apt gets a program without the patch.
# CONTROL=1 omits the new source.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
has_content() { apt-get update >update.log 2>&1 && apt-get install -y program >install.log 2>&1 && grep -qx "$1" "$apt_root/usr/share/program/content"; }
set_up_faulty_library
start_follow --all
create_apt_root
wait_until has_content faulty
version=$(get_offered_version library)
if ! is_control; then
  add_changelog_entry sources/program program 1.0-2
  upload_source main program
  rm archive/pool/main/program_1.0-2_amd64.deb archive/pool/main/program_1.0-1.d*
  sign_suite main
  wait_until grep -q 'Cannot update' follow.log
fi
hearth yank library "$version" --channel staging --message faulty >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
deadline=$((SECONDS + 60))
until has_content original; do
  ((SECONDS < deadline)) || report_failure "after 60 polls, apt has program $(get_installed_version program) with the yanked patch: $(tail -n 4 follow.log)"
  sleep 1
done
report_pass "program $(get_installed_version program) lacks the yanked patch"
