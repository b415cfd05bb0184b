#!/bin/bash
# CI: skipped, it is an open bug
# Promise: R1: a package comes from the latest release if that accepts it, or else from the first base that does.
# Trigger: `application` is rebuilt with the fix of `library`, while the rebuild of `other` is pending. The next release fixes `second`,
#   which `application` does not load, and has a pending version 2 of `application`.
# Expected: a new client installs version 1 of `application` with the fixed library.
# CONTROL=1 lets `application` load `second` too.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
libraries=library; is_control && libraries='library second'
write_root_package "${CHECK_PROGRAMS[@]}"
write_library library 1; write_library second 1; write_program application "$libraries"; write_program other 'library second'
start_channels
write_library library 2 'replaces.versions = ["1"]'; write_program other 'library second' "$UNBUILDABLE"
publish_fix staging
run_publisher_setup status application --channel staging --wait --timeout 60
wait_for_mirrors
install_as_new_user application staging
[[ $ANSWER = library-2* ]] || fail_setup "the first fix does not reach application"
write_library second 2 'replaces.versions = ["1"]'; PROGRAM_VERSION=2 write_program application "$libraries" "$UNBUILDABLE"
publish_fix staging
install_as_new_user application staging
[[ $ANSWER = library-2* ]] || report_bug "install exited $STATUS, although a base has an accepted build of application with the fixed library"
report_pass "staging gives $ANSWER"
