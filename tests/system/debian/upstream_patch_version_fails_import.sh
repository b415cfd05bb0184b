#!/bin/bash
# CI: skipped, it is slow
# Promise: an import keeps a source that has left the archive, and fails only if its patch changes (D10; docs/debian-roots.md).
# Trigger: a source without a patch has the upstream version 1.0+patch1. The archive drops it before its update is published, so
# `follow` empties its recipe. The maintainer then imports.
# Expected: the import succeeds.
# CONTROL=1 uses the upstream version 1.0+dfsg1.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
version=1.0+patch1
! is_control || version=1.0+dfsg1
start_devnet
create_archive
create_source demo "$version-1" 'demo\nArchitecture: any'
create_source other 1.0-1 'other\nArchitecture: any'
for name in demo other; do upload_source main $name; done
sign_suite main
import_sources --all --rebuild changed
publish_collection
add_changelog_entry sources/demo demo 1.1-1
upload_source main demo
sign_suite main
import_sources
rm archive/pool/main/demo_*
sign_suite main
start_follow --all
wait_until grep -q 'Neither the archive' collection/debian/packages/demo.toml
sleep 3
kill "$follow_pid"; wait "$follow_pid"
run_import || report_failure "the import failed: $(cat import.log)"
report_pass "the import succeeded"
