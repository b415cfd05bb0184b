#!/bin/bash
# CI: required
# Promise: U4, R14 (`promote` refuses if a yank on the target would cover a package that is installable there).
# Trigger: library 2 is yanked on `stable`, which has returned to library 1. `stable` then gets the replacement 1-p1, and yanks library 1.
#   `staging` returns to library 2, and is promoted.
# Expected: `promote` exits 3, and the application stays installable with library 1-p1.
# Got: it exits 0, and no user can install the application, because the yank of library 1 counts although clients get 1-p1.
# CONTROL=1 does not yank library 1.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 2; write_program application library
start_channels
run_publisher_setup yank library 2 --channel stable --message "corrupts files"
write_library library 1; publish_collection staging; run_publisher_setup promote staging stable
write_library library 1-p1 'replaces.versions = ["1"]'; write_program application library "$UNBUILDABLE"
publish_fix staging; run_publisher_setup promote staging stable
is_control || run_publisher_setup yank library 1 --channel stable --message CVE-1
write_library library 2; write_program application library; publish_collection staging
wait_for_mirrors
install_as_new_user application stable
[ "$ANSWER" = library-1-p1 ] || fail_setup "the replacement gave exit status $STATUS"
run_maintainer promote staging stable; promote_status=$STATUS
wait_for_mirrors
install_as_new_user application stable
[ "$STATUS" = 0 ] || report_bug "promote exited $promote_status, and install on stable then exited $STATUS: $(grep -m1 error <<<"$OUTPUT")"
report_pass "promote exited $promote_status, and stable gives $ANSWER"
