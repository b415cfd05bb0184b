#!/bin/bash
# Promise: D2, only a quilt patch that the build does not apply fails it.
# Trigger: debian/rules applies debian/patches/* to a copy of the source, and deletes the copy. The patch adds a quilt patch.
# Expected: the build succeeds with that patch.
# Got: "the build did not apply debian/patches/fix".
# CONTROL=1 keeps the copy.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
start_devnet
create_archive
create_source demo 1.0 'tool\nArchitecture: any'
echo '3.0 (native)' >sources/demo/debian/source/format
mkdir sources/demo/src
echo original >sources/demo/src/content
cat >sources/demo/build.sh <<'SCRIPT'
rm -rf copy && mkdir copy && cp -a src copy/
for file in debian/patches/*; do [ ! -f "$file" ] || patch -d copy -p1 <"$file"; done
cp copy/src/content files/tool/content
SCRIPT
is_control || echo 'rm -r copy' >>sources/demo/build.sh
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0.dsc
mkdir b/debian/patches
printf -- '--- a/src/content\n+++ b/src/content\n@@ -1 +1 @@\n-original\n+fixed\n' >b/debian/patches/fix
write_patch demo
import_sources demo
hearth -q publish collection --channel staging --wait --strict --timeout 100 >publish.log 2>&1 ||
  report_failure "the build failed: $(hearth logs demo 2>&1 | tail -n 5)"
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" = fixed ] || report_failure "tool lacks the patch"
report_pass "tool has the patch"
