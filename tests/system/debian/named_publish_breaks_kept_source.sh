#!/bin/bash
# CI: required
# Promise: U2, "With names, the channel's other packages stay." docs/maintainers.md recommends names for a directory of Debian sources.
# Trigger: Debian updates libc6, which is in every root, and libc6-extra, which requires its exact version and which only `other` needs.
# The maintainer imports again and runs `hearth publish collection demo`.
# Expected: `other` stays installable, or `publish` refuses.
# Seen: the release has the new libc6 with the old libc6-extra, which no import ever combined, and `other` fails to build.
# Cause: hearth-collection/src/load.rs, apply_release, keeps each pinned binary that the named packages do not need, and
# hearth-debian/src/recipe.rs, format_binary, gives all versions of a binary one package name.
# CONTROL=1 publishes without names.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
build_libraries() {
  build_binary main libc6 "$1" amd64 'Essential: yes'
  build_binary main libc6-extra "$1" amd64 "Depends: libc6 (= $1)"
  sign_suite main
}
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
create_source other 1.0-1 'other\nArchitecture: any'
sed -i '1a Build-Depends: libc6-extra' sources/other/debian/control
upload_source main demo
upload_source main other
build_libraries 1
import_sources demo other
publish_collection
sleep 1
build_libraries 2
import_sources
names=(demo)
! is_control || names=()
hearth -q publish collection "${names[@]}" --channel staging >publish.log 2>&1 || report_pass "publish refused: $(cat publish.log)"
hearth -q status --channel staging --wait --timeout 200 >status.log 2>&1 || report_setup_error "status failed: $(cat status.log)"
sleep 3
hearth -q install other:other >install.log 2>&1 ||
  report_failure "$(head -n 1 install.log); its log has: $(hearth -q logs other | grep -m1 'depends on')"
report_pass "other is installable"
