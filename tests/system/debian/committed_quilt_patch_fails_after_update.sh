#!/bin/bash
# Promise: D11, and docs/debian.md#patches: "Quilt patches that the update appends to `series` come after yours."
# Trigger: the source has one quilt patch. The maintainer adds another with `dpkg-source --commit`, and writes the documented
# `diff -ruNa a b`, which also has a hunk for .pc/applied-patches. Debian's security update appends a quilt patch for another file.
# Expected: the build has all three, as with 4ae497b.
# Got: the hunk for .pc/applied-patches is rejected, and the build fails.
# CONTROL=1 leaves .pc out of the diff.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
# Usage: add_quilt_patch NAME
add_quilt_patch() {
  mkdir -p sources/demo/debian/patches
  printf -- '--- /dev/null\n+++ b/files/tool/%s\n@@ -0,0 +1 @@\n+%s\n' "$1" "$1" >"sources/demo/debian/patches/$1"
  echo "$1" >>sources/demo/debian/patches/series
}
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
add_quilt_patch first
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo patched >b/files/tool/content
cp archive/pool/main/demo_1.0.orig.tar.gz .
(cd b && VISUAL=true EDITOR=true dpkg-source --commit . local) >commit.log 2>&1 || report_setup_error "dpkg-source failed: $(cat commit.log)"
! is_control || rm -r a/.pc b/.pc
publish_patch
add_quilt_patch security
upload_security_update
import_sources
hearth -q publish collection --channel staging --wait --strict --timeout 100 >publish.log 2>&1 ||
  report_failure "the build failed: $(hearth logs demo 2>&1 | grep -a -B1 -E 'FAILED|error')"
create_apt_root
update_apt_lists
install_packages tool
[[ $(read_content tool) == patched && -f $apt_root/usr/share/tool/security ]] || report_failure "tool lacks a quilt patch"
report_pass "the patch carried over"
