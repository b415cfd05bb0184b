#!/bin/bash
# CI: required
# Promises: U2 ("Publishing the same packages again changes nothing") and D1.
# Trigger: the maintainer imports the unchanged sources from another mirror of the archive, whose InRelease has a later date.
# Expected: nothing is rebuilt, since a recipe does not contain its URLs.
# Seen: every source gets a new `seal.epoch`, and thereby a new action.
# Cause: hearth-debian/src/import.rs, format_file, keeps the epoch only if the whole text is equal, including the URLs.
# CONTROL=1 imports from the same mirror.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
set_up_demo 'tool\nArchitecture: any'
import_sources demo
publish_collection
sleep 1
sign_suite main
ln -s . archive/second-mirror
is_control || mirror_url+=/second-mirror
import_sources
hearth review collection --channel staging --no-build >review.log 2>&1 || report_setup_error "review failed: $(cat review.log)"
! grep -q '^To rebuild.*demo' review.log || report_failure "no source has changed, and review prints: $(grep '^To rebuild' review.log)"
report_pass "$(cat review.log)"
