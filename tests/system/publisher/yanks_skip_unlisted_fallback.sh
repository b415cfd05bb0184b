#!/bin/bash
# CI: skipped, it is slow
# Promise: docs/replacements.md#withdraw (after the yank of a later fix's check, clients get the newest earlier fix whose check is not yanked).
# Trigger: ten fixes of one library are promoted before a rebuild ends, and their checks are yanked, the newest first.
# Expected: after each yank, a new user gets the previous fix.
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
for version in $(seq $((fix_count - 1)) -1 1); do
  run_publisher_setup yank hearth-replacement "${check_versions[version]}" --channel stable --message broken
  wait_for_mirrors
  install_as_new_user application stable
  [ "$STATUS" = 0 ] || fail_setup "install exited $STATUS"
  [ "$ANSWER" = "library-$version" ] || report_bug "a new user gets $ANSWER, although the check of library $version is not yanked"
done
report_pass "a new user gets each earlier fix"
