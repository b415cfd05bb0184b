#!/bin/bash
# Promise: D11, "A patch carries over to a security update without its outdated changelog entry."
# Trigger: the source has one quilt patch, and the maintainer's patch appends another to `series`. Debian's security update appends
# its own, for another file.
# Expected: the build has all three, as with 4ae497b.
# Got: the hunk for `series` is rejected, because it now gets no fuzz, and the build fails.
# CONTROL=1 makes the security update without a quilt patch.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
# Usage: add_quilt_patch DIRECTORY NAME
add_quilt_patch() {
  mkdir -p "$1/debian/patches"
  printf -- '--- /dev/null\n+++ b/files/tool/%s\n@@ -0,0 +1 @@\n+%s\n' "$2" "$2" >"$1/debian/patches/$2"
  echo "$2" >>"$1/debian/patches/series"
}
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
add_quilt_patch sources/demo first
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
add_quilt_patch b local
add_changelog_entry b demo 1.0-1+local1
publish_patch
is_control || add_quilt_patch sources/demo security
upload_security_update
import_sources
hearth -q publish collection --channel staging --wait --strict --timeout 100 >publish.log 2>&1 ||
  report_failure "the build failed: $(hearth logs demo 2>&1 | grep -a -B1 -E 'FAILED|error')"
report_pass "the patch carried over"
