#!/bin/bash
# CI: required
# Promise: D8 and C1: `yank --undo` exits 0 and prints "Restored" only if it withdraws the yank.
# Trigger: the patch of release 2 leaves `tool` 1.0-1+~r1 unchanged. The maintainer yanks that version with --release 2, and runs
# --undo for the same version without --release. It is the channel's only yank.
# Expected: --undo withdraws it, as for a version without a revision, or fails.
# Got: "Restored" for the patch of release 1, which was never yanked. Release 2 stays yanked, without a warning.
# CONTROL=1 passes --release 2 to --undo.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any\nDepends: data' 'data\nArchitecture: all'
for release in 1 2; do
  echo "patch $release" >b/files/data/content
  publish_patch
done
yank_version tool 1.0-1+~r1 --release 2
options=(); ! is_control || options=(--release 2)
hearth yank --undo tool 1.0-1+~r1 --channel staging "${options[@]}" >undo.log 2>&1 || report_pass "--undo failed: $(cat undo.log)"
sleep 5
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content data)" = "patch 2" ] || report_failure "apt installed data $(get_installed_version data) after: $(cat yank.log undo.log)"
report_pass "release 2 is restored"
