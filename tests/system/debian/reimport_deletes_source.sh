#!/bin/bash
# Promises: D1 and D10 (docs/debian.md#import: a re-import "updates every source that the directory has"; "To drop a source,
# delete its file first"; a named source "that cannot be resolved is an error").
# Trigger: `demo` was imported by name. At a routine re-import, the archive has a new version of its source and not yet its
# amd64 binary. The binary arrives, and the maintainer imports and publishes again.
# Expected: the first re-import fails or keeps the recipe, and the channel still has `demo` in the end.
# Got: the re-import deletes debian/packages/demo.toml and exits 0. No later import restores it, and `publish` removes it from the channel.
# CONTROL=1 uploads the source and its binary together.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
create_source other 1.0-1 'other\nArchitecture: any'
upload_source main demo
upload_source main other
sign_suite main
import_sources demo other
publish_collection
add_changelog_entry sources/demo demo 1.0-2
upload_source main demo
is_control || mv archive/pool/main/tool_1.0-2_amd64.deb .
sign_suite main
run_import
import_status=$?
cat import.log
is_control || mv tool_1.0-2_amd64.deb archive/pool/main/
sign_suite main
import_sources
publish_collection
hearth -q status demo --channel staging >status.log 2>&1 ||
  report_failure "the re-import exited $import_status and deleted the recipe; after a complete archive was imported: $(head -n 1 status.log)"
report_pass "the channel still has demo; the first re-import exited $import_status"
