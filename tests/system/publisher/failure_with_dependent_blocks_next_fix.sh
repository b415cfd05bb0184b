#!/bin/bash
# Promise: R1, R8: a release keeps its bases until the rebuild has ended, and `promote` then takes the next fix ahead of its rebuild.
# Trigger: the release of a first fix also adds a package that fails to build and a dependent of it, which no base has. It is promoted with
#   --allow-regressions, and its rebuild ends. A fix of another library follows.
# Expected: `promote` gives `stable` the second fix while its rebuild is pending.
# CONTROL=1 lets the added package build.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 1; write_library second 1; write_program application 'library second'
start_channels
write_library library 2 'replaces.versions = ["1"]'
if is_control; then write_library added 1; else write_command_recipe added 1 'exit 1'; fi
write_program added-program added
publish_collection staging
run_publisher_setup promote staging stable --allow-regressions
run_publisher_setup status --channel stable --wait --timeout 60
wait_for_mirrors
install_as_new_user application stable
[[ $ANSWER = "library-2 second-1" && $OUTPUT != *replaced* ]] || fail_setup "stable has no rebuilt application"
write_library second 2 'replaces.versions = ["1"]'; write_program application 'library second' "$UNBUILDABLE"
publish_fix staging
run_maintainer promote staging stable; promote_status=$STATUS; warning=$(grep -o 'nothing is promoted.*' <<<"$OUTPUT")
wait_for_mirrors
install_as_new_user application stable
[ "$ANSWER" = "library-2 second-2" ] || report_bug "promote exited $promote_status ($warning), and stable gives $ANSWER"
report_pass "stable gives $ANSWER"
