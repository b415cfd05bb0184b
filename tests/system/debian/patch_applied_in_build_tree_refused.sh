#!/bin/bash
# Promise: D2, and docs/debian.md#patches: only a quilt patch "that neither `series` nor `debian/rules` applies" fails the build.
# Trigger: the rules of a source that is not `3.0 (quilt)` apply debian/patches/* to a copy of the tree. The patch adds one.
# Expected: the build succeeds with that patch, as with 4ae497b.
# Got: "the build did not apply debian/patches/fix", although it did.
# CONTROL=1 has the rules apply it in the source's directory.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
start_devnet
create_archive
create_source demo 1.0 'tool\nArchitecture: any'
echo '3.0 (native)' >sources/demo/debian/source/format
mkdir sources/demo/src
echo original >sources/demo/src/content
build_directory=build-tree
! is_control || build_directory=.
sed -i s/build.sh/apply-patches.sh/g sources/demo/debian/rules
cat >sources/demo/apply-patches.sh <<SCRIPT
[ ! -d build-tree ] || exit 0
mkdir build-tree && cp -a src build-tree/
for file in debian/patches/*; do [ ! -f "\$file" ] || patch -d $build_directory -p1 <"\$file"; done
cp $build_directory/src/content files/tool/content
SCRIPT
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0.dsc
mkdir b/debian/patches
printf -- '--- a/src/content\n+++ b/src/content\n@@ -1 +1 @@\n-original\n+fixed\n' >b/debian/patches/fix
write_patch demo
import_sources demo
hearth -q publish collection --channel staging --wait --strict --timeout 100 >publish.log 2>&1 ||
  report_failure "the build failed: $(hearth logs demo 2>&1 | grep -a -E 'patching file|error')"
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" = fixed ] || report_failure "tool lacks the patch"
report_pass "tool has the patch"
