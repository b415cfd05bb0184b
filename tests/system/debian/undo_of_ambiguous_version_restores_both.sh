#!/bin/bash
# CI: required
# Promise: D8, "A yank of a patched binary covers every build with that patch".
# Trigger: two patches have the version 1.0-1+local1, and each is yanked with --release.
# Expected: --undo without --release reports the ambiguity, until only one of the patches is yanked.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
undo_yank() {
  hearth yank --undo demo 1.0-1+local1 --channel staging "$@" >undo.log 2>&1
}
set_up_demo 'tool\nArchitecture: any' 'data\nArchitecture: all'
add_changelog_entry b demo 1.0-1+local1
for release in 1 2; do
  echo "patch $release" >b/files/data/content
  publish_patch
  yank_version demo 1.0-1+local1 --release "$release"
done
! undo_yank || report_failure "--undo accepted the ambiguous version: $(cat undo.log)"
grep -q 'several patches' undo.log || report_setup_error "--undo failed: $(cat undo.log)"
undo_yank --release 1 || report_failure "--undo --release 1 failed: $(cat undo.log)"
sleep 5
undo_yank || report_failure "--undo of the only yanked patch failed: $(cat undo.log)"
report_pass "--undo reported the ambiguity"
