#!/bin/bash
# CI: required
# Promise: R5, docs/replacements.md#later-releases (a release that follows one whose key was replaced is refused if it has the unfixed version).
# Trigger: `stable` has a promoted fix. Only the key of `stable` is rotated, which gives it a trust domain of its own.
#   The new key publishes the packages that `stable` had, with the unfixed library.
# Expected: exit status 3, and new users keep the fix.
# Got: exit status 0, and new users get the unfixed library.
# CONTROL=1 rotates the key of `staging` too.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 1; write_program application library
start_channels
cp -a "$COLLECTION" "$WORK/old-collection"
write_library library 2 'replaces.versions = ["1"]'; write_program application library "$UNBUILDABLE"
publish_fix staging
run_publisher_setup promote staging stable
if is_control; then rotate_publisher_key staging stable; else rotate_publisher_key stable; fi
wait_for_mirrors
install_as_new_user application stable
[ "$ANSWER" = library-2 ] || fail_setup "after the rotation, stable gives $ANSWER"
run_maintainer publish "$WORK/old-collection" --channel stable --key "$WORK/rotated.key" --wait --timeout 60
publish_status=$STATUS; publish_output=$OUTPUT
wait_for_mirrors
install_as_new_user application stable
[ "$ANSWER" = library-2 ] || report_bug "publish exited $publish_status ($(head -1 <<<"$publish_output")), and a new user gets $ANSWER"
report_pass "publish exited $publish_status, and stable gives $ANSWER"
