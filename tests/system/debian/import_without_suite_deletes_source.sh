#!/bin/bash
# Promise: D1 (docs/debian.md#import: an import without an earlier suite fails rather than taking back its content; "To drop a
# source, delete its file first").
# Trigger: the source `extra` is only in a second suite. A re-import omits that --suite.
# Expected: the import fails or keeps debian/packages/extra.toml.
# Got: it deletes the recipe, exits 0 and never names the source.
# CONTROL=1 passes both suites.
. "$(dirname "$0")/../lib/debian.sh"
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
create_source extra 1.0-1 'extra\nArchitecture: any'
upload_source main-backports extra
sign_suite main-backports
upload_source main demo
sign_suite main
suites=(main main-backports)
import_sources demo extra
is_control || suites=(main)
run_import
import_status=$?
[ -f collection/debian/packages/extra.toml ] || report_failure "the import exited $import_status and deleted extra.toml; its output: $(xargs <import.log)"
report_pass "extra.toml is kept; the import exited $import_status"
