#!/bin/bash
# CI: required
# Promise: a source with a `.buildinfo` is built with the recorded root, path and environment (docs/debian.md).
# Trigger: a second suite has later versions of a build dependency and of a binary in the base layer.
# Expected: the build sees the recorded versions.
# CONTROL=1 has no second suite.
. "$(dirname "$0")/../lib/debian.sh"
create_archive
build_binary main tool 1 amd64
create_source app 1.0-1 'app\nArchitecture: any'
sed -i '1a Build-Depends: tool' sources/app/debian/control
# shellcheck disable=SC2016
echo 'echo $PWD ${DEB_BUILD_OPTIONS:-} $(dpkg-query --show debhelper tool || true) >files/app/content' >sources/app/build.sh
upload_source main app
sign_suite main
if ! is_control; then
  for name in debhelper tool; do build_binary security $name 2 amd64; done
  sign_suite security
  suites+=(security)
fi
mkdir collection
printf '%s\n' 'Source: app' 'Binary: app' 'Version: 1.0-1' 'Build-Architecture: amd64' 'Build-Path: /build/app-x1/source' \
  'Installed-Build-Depends: debhelper (= 1), tool (= 1)' 'Environment:' ' DEB_BUILD_OPTIONS="parallel=6 terse"' >collection/app.buildinfo
echo 'app.buildinfo = "app.buildinfo"' >collection/overrides.toml
run_import app || report_failure "the import failed: $(cat import.log)"
hearth build collection app --json >build.json 2>build.log || report_failure "the build failed: $(tail -n 3 build.log)"
dpkg-deb --extract "$(jq -r '.[] | select(.name == "app").other_outputs[].path' build.json)"/*/*.deb tree
content=$(<tree/usr/share/app/content)
[ "$content" = '/build/app-x1/source parallel=6 terse debhelper 1 tool 1' ] || report_failure "the build saw '$content'"
report_pass "the build saw '$content'"
