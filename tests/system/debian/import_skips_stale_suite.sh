#!/bin/bash
# CI: required
# Promise: an import never takes an older state of a suite than its output directory has seen (docs/debian.md).
# Trigger: a mirror has the security suite from before its last signature, beside a newer main suite.
# Expected: the import fails with that mirror alone, and takes the suite from the next mirror.
. "$(dirname "$0")/../lib/debian.sh"
create_archive
create_source library 1.0-1 "library\nArchitecture: any"
upload_source main library
suites=(security main)
sign_suite security
mkdir archive/stale
cp -a archive/dists archive/stale/
ln -s ../pool archive/stale/pool
sleep 1
for suite in "${suites[@]}"; do sign_suite "$suite"; done
cp -a archive/dists/main archive/stale/dists/
import_sources library

current_url=$mirror_url
mirror_url=$current_url/stale
run_import && report_failure "the import has taken the older security suite"
grep -q 'InRelease of security .* is older' import.log || report_failure "$(cat import.log)"
run_import --mirror "$current_url" || report_failure "the import does not use the second mirror: $(cat import.log)"
report_pass "the older security suite is skipped"
