#!/bin/bash
# CI: skipped, it is slow
# Promise: a build refuses a patch only if it changes a version (D2; docs/debian.md#patches).
# Trigger: the source's version has the explicit epoch 0, which the archive's index keeps and `dpkg-deb --field` omits.
# Expected: a patch of one data file is built.
# CONTROL=1 uses the epoch 1.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian.sh"
epoch=0
! is_control || epoch=1
start_devnet
create_archive
create_source demo "$epoch:1.0-1" 'tool\nArchitecture: any'
mkdir -p upload archive/pool/main && cp -a sources/demo upload/
tar -czf upload/demo_1.0.orig.tar.gz -C upload --exclude=debian demo
(cd upload/demo && dpkg-buildpackage -d --no-sign) >upload.log 2>&1 || report_setup_error "cannot build demo: $(tail -n 3 upload.log)"
mv upload/*.{deb,dsc,gz,xz} archive/pool/main/
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo patched >b/files/tool/content
write_patch demo
import_sources demo
hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1
case $? in
  0) report_pass "the patched source is accepted" ;;
  3) report_failure "the build failed: $(hearth -q logs demo --channel staging 2>&1 | grep '^error')" ;;
  *) report_setup_error "publish failed: $(cat publish.log)" ;;
esac
