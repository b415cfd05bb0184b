#!/bin/bash
# CI: required
# Promise: the test suite of a patched source gates `promote`, and changes no .deb (docs/debian.md).
# Trigger: a patch breaks the suite, and is published by the source's name.
# Expected: the source is installable, and `promote` refuses the release until the patch is corrected.
# CONTROL=1 has only the correct patch.
. "$(dirname "$0")/../lib/debian.sh"
# Usage: publish_patch CONTENT
publish_patch() {
  unpack_source archive/pool/main/app_1.0-1.dsc
  echo "$1" >b/files/app/content
  write_patch app
  import_sources app
  hearth -q publish collection app --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "$(tail -n 5 publish.log)"
}
start_devnet
create_archive
create_source app 1.0-1 'app\nArchitecture: any'
# shellcheck disable=SC2016
echo 'case ${DEB_BUILD_OPTIONS:-} in *nocheck*) ;; *) ! grep broken files/app/content ;; esac' >sources/app/build.sh
upload_source main app
sign_suite main
if ! is_control; then
  publish_patch broken
  [ "$(hearth -q --json status app | jq -r .package.status)" = installable ] || report_failure "the failed suite blocks app"
  hearth -q promote staging stable --allow-removals >promote.log 2>&1 && report_failure "promote accepted a patch that breaks the suite"
  grep -q 'app_promotion_check .*failed' promote.log || report_failure "promote did not name the suite: $(cat promote.log)"
fi
publish_patch corrected
hearth -q promote staging stable --allow-removals >promote.log 2>&1 || report_failure "promote refused the corrected patch: $(cat promote.log)"
report_pass "promote accepted only the patch that passes the suite"
