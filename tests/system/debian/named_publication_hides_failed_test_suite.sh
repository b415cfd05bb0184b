#!/bin/bash
# CI: required
# Promise: the test suite of a patched source gates `promote` (docs/debian.md).
# Trigger: a patch breaks the suite. Publications name only a dependent that is no Debian source, then the suite of the corrected patch,
# and then the source after the removal of another broken patch.
# Expected: `promote` refuses exactly the releases that have a broken patch.
# CONTROL=1 stops after a publication that names the source.
. "$(dirname "$0")/../lib/debian.sh"
# Usage: import_patch CONTENT
import_patch() {
  echo "$1" >b/files/app/content
  write_patch app
  import_sources app
}
publish_package() { hearth -q publish collection "$1" --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "$(tail -n 5 publish.log)"; }
run_promote() { hearth -q promote staging stable --allow-removals >promote.log 2>&1; }
# Usage: check_refusal PUBLISHED_NAME
check_refusal() {
  publish_package "$1"
  run_promote && report_failure "promote accepted a broken patch after a publication of $1"
  grep -q 'app_promotion_check .*failed' promote.log || report_failure "promote did not name the suite: $(cat promote.log)"
}
get_version() { hearth -q --json search "$1" --channel staging | jq -er --arg name "$1" '.[] | select(.name == $name).version'; }
start_devnet
create_archive
create_source app 1.0-1 'app\nArchitecture: any'
# shellcheck disable=SC2016
echo 'case ${DEB_BUILD_OPTIONS:-} in *nocheck*) ;; *) ! grep broken files/app/content ;; esac' >sources/app/build.sh
upload_source main app
sign_suite main
unpack_source archive/pool/main/app_1.0-1.dsc
import_patch broken
if is_control; then
  check_refusal app
  report_pass "promote refused the broken patch"
fi
write_synthetic_package image 1 'build_dependencies = ["app:app"]'
check_refusal image

import_patch corrected
publish_package app_promotion_check
run_promote || report_failure "promote refused the corrected patch: $(cat promote.log)"
versions="$(get_version app) $(get_version app_promotion_check)" || report_setup_error "search failed"
[ "${versions% *}" = "${versions#* }" ] || report_failure "app and its suite were promoted in the versions $versions"

import_patch 'broken again'
check_refusal app
rm collection/patches/app.patch
import_sources app
publish_package app
run_promote || report_failure "promote refused a release without a patch: $(cat promote.log)"
report_pass "promote refused exactly the releases with a broken patch"
