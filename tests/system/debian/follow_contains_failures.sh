#!/bin/bash
# CI: required
# Promise: under `hearth debian follow`, a failed source blocks no other, and the release says so (docs/debian.md).
# Trigger: two libraries fail to build with one error. Then the archive corrects one of them.
# Expected: apt is offered their dependent, `disputes` has one group, and the dependent returns to the corrected build.
# CONTROL=1 omits the failure.
. "$(dirname "$0")/../lib/debian_follow.sh"
has_input() { grep -qF "  \"$2\"," "collection/debian/packages/$1.toml"; }
has_failure_group() {
  [ "$(hearth -q --json disputes | jq -c '[.failure_groups[] | [(.error_line | test("header is missing")), (.packages | sort)]]')" = '[[true,["first","second"]]]' ]
}
start_devnet
create_archive
for name in first second app; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
sed -i '1a Build-Depends: first, second' sources/app/debian/control
for name in first second; do
  is_control || echo "if [ -d /build/reproducible-path ]; then echo '$name.c:1: error: a header is missing'; exit 1; fi" >sources/$name/build.sh
done
for name in first second app; do upload_source main $name; done
sign_suite main
start_follow --all --rebuild transitive
create_apt_root
wait_until is_offered_with_revision app 1.0-1
is_control && report_pass "apt is offered app"
wait_until has_failure_group
hearth -q info app >info.log 2>&1
grep -q 'built with a fallback for first, second' info.log || report_failure "app does not state its fallbacks: $(cat info.log)"

rm sources/first/build.sh
add_changelog_entry sources/first first 1.0-2
upload_source main first
sign_suite main
wait_until has_input app first:first
has_input app second_archive || report_failure "app depends on the failed build of second"
report_pass "app was built with the archive's binaries, and returned to the corrected library"
