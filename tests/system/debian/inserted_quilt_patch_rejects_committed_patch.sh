#!/bin/bash
# Promise: D11. Regression: 4ae497b passes.
# Trigger: a diff after `dpkg-source --commit`. Debian's update adds a quilt patch above the last section of `series`, outside the
# context of that file's hunk.
# Expected: the build has both patches.
# Got: the hunk for .pc/applied-patches is rejected, since that file has no comments and its context includes more patches.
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
add_quilt_patch first; add_quilt_patch p2; printf "\n# Debian-specific\n# patches\n" >>sources/demo/debian/patches/series; add_quilt_patch p3
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo patched >b/files/tool/content
cp archive/pool/main/demo_1.0.orig.tar.gz .
(cd b && VISUAL=true EDITOR=true dpkg-source --commit . local) >commit.log 2>&1 || report_setup_error "dpkg-source failed: $(cat commit.log)"
! is_control || rm -r a/.pc b/.pc
publish_patch
add_quilt_patch security; sed -i -e "/^security/d" -e "/^p2/a security" sources/demo/debian/patches/series
upload_security_update
import_sources
hearth -q publish collection --channel staging --wait --strict --timeout 100 >publish.log 2>&1 ||
  report_failure "the build failed: $(hearth logs demo 2>&1 | grep -a -B1 -E 'FAILED|error')"
create_apt_root
update_apt_lists
install_packages tool
[[ $(read_content tool) == patched && -f $apt_root/usr/share/tool/security ]] || report_failure "tool lacks a quilt patch"
report_pass "the patch carried over"
