#!/bin/bash
# Promise: D2, "A patch is applied completely or a command fails" (a patch "may change the source's files, and add ... quilt patches").
# Trigger: in the tree `b` of docs/debian.md#patches, the maintainer pushes a new quilt patch that inserts a paragraph into a
# file, and edits another line of that file directly. The patch is `diff -ruNa a b`.
# Expected: the built file equals the one in `b`, or the build fails.
# Got: the build succeeds, and the paragraph is in the file twice.
# CONTROL=1 leaves out the direct edit.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
printf 'step_%s();\n\n' $(seq 12) >sources/demo/files/tool/content
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
mkdir -p b/debian/patches
sed 's/^step_3();$/&\n\nfree(buffer);/' a/files/tool/content |
  diff -u --label a/files/tool/content --label b/files/tool/content a/files/tool/content - >b/debian/patches/fix.patch
echo fix.patch >>b/debian/patches/series
dpkg-source --before-build b >/dev/null 2>&1 && rm -f b/.pc/.dpkg-source-unapply || report_setup_error "cannot push the quilt patch"
is_control || sed -i 's/step_10()/step_10(1)/' b/files/tool/content
write_patch demo
run_import demo || report_pass "the import refused the patch"
hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1
case $? in
  0) ;;
  3) report_pass "the build failed: $(hearth -q logs demo --channel staging | tail -n 2 | paste -sd" ")" ;;
  *) report_setup_error "publish failed: $(cat publish.log)" ;;
esac
create_apt_root
update_apt_lists
install_packages tool
diff b/files/tool/content "$apt_root/usr/share/tool/content" ||
  report_failure "the installed file has $(grep -c free "$apt_root/usr/share/tool/content") calls of free(buffer), the maintainer's tree has 1"
report_pass "the installed file equals the maintainer's"
