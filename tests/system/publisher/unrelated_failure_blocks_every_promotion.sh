#!/bin/bash
# CI: required
# Promise: U4, R8: `promote` refuses a release only if a package of the target would become uninstallable.
# Trigger: the release of a first fix also adds a package that fails to build, which no base has. It is promoted with
#   --allow-regressions, and its rebuild ends. The next release drops `replaces`, and updates another library.
# Expected: `promote` exits 0 once that release is built.
# CONTROL=1 lets the added package build.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 1; write_library second 1; write_program application 'library second'
start_channels
write_library library 2 'replaces.versions = ["1"]'
if is_control; then write_library added 1; else write_command_recipe added 1 'exit 1'; fi
publish_collection staging
run_publisher_setup promote staging stable --allow-regressions
run_publisher_setup status --channel stable --wait --timeout 60
wait_for_mirrors
install_as_new_user application stable
[[ $ANSWER = "library-2 second-1" && $OUTPUT != *replaced* ]] || fail_setup "stable has no rebuilt application"
write_library library 2; write_library second 2
publish_collection staging
wait_for_mirrors
run_maintainer promote staging stable
[ "$STATUS" = 0 ] || report_bug "promote exited $STATUS: $(head -1 <<<"$OUTPUT")"
report_pass "the release is promoted"
