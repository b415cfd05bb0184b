#!/bin/bash
# CI: skipped, it is slow
# Promise: R1 (`promote` takes a fix ahead of its rebuild).
# Trigger: nine fixes of one library follow each other before a rebuild ends. The ninth release drops its oldest base, which `stable` has.
# Expected: a new user of `stable` gets the last fix.
# CONTROL=1 promotes eight fixes.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 0; write_program application library
start_channels
write_program application library "$UNBUILDABLE"
fix_count=9; is_control && fix_count=8
for version in $(seq "$fix_count"); do
  write_library library "$version" "replaces.versions = [$(seq -f '"%g"' -s , 0 $((version - 1)))]"
  publish_fix staging
  run_maintainer promote staging stable; promote_status=$STATUS
done
wait_for_mirrors
install_as_new_user application stable
[ "$ANSWER" = "library-$fix_count" ] || report_bug "the last promote exited $promote_status, and a new user gets $ANSWER"
report_pass "a new user gets $ANSWER"
