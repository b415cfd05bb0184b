#!/bin/bash
# CI: skipped, it is slow
# Promise: docs/replacements.md#withdraw (after the yank of a later fix's check, clients get the newest earlier fix whose check is not yanked).
# Trigger: ten fixes of one library are promoted before a rebuild ends, and the checks of the last eight are yanked.
# Expected: a new user gets the second fix.
# CONTROL=1 promotes nine fixes.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 0; write_program application library
start_channels
write_program application library "$UNBUILDABLE"
fix_count=10; is_control && fix_count=9
check_versions=()
for version in $(seq "$fix_count"); do
  write_library library "$version" "replaces.versions = [$(seq -f '"%g"' -s , 0 $((version - 1)))]"
  publish_fix staging
  run_publisher_setup promote staging stable
  check_versions+=("$CHECK_VERSION")
done
for version in "${check_versions[@]:2}"; do
  run_publisher_setup yank hearth-replacement "$version" --channel stable --message broken
done
wait_for_mirrors
install_as_new_user application stable
[ "$STATUS" = 0 ] || fail_setup "install exited $STATUS"
[ "$ANSWER" = library-2 ] || report_bug "a new user gets $ANSWER, although the check of library 2 is not yanked"
report_pass "a new user gets $ANSWER"
