#!/bin/bash
# CI: required
# Promise: a patch reaches every build whose root has a binary of the patched source (docs/debian.md).
# Trigger: patches to debhelper, which is in the base layer, and to zlib, which is in a cycle with curl.
# Expected: apt installs a curl that was built with both patches, and is offered no file of a stage 1.
# CONTROL=1 patches neither, and expects the original files.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source debhelper 1 'debhelper\nArchitecture: any'
create_source zlib 1.0-1 'zlib-dev\nArchitecture: any'
create_source curl 1.0-1 'curl\nArchitecture: any'
sed -i '1a Build-Depends: curl' sources/zlib/debian/control
sed -i '1a Build-Depends: zlib-dev' sources/curl/debian/control
echo 'cat /usr/share/debhelper/content /usr/share/zlib-dev/content >files/curl/content || true' >sources/curl/build.sh
echo '3.0 (native)' >sources/debhelper/debian/source/format
for name in debhelper zlib curl; do upload_source main $name; done
sign_suite main
expected="original original"
if ! is_control; then
  for name in debhelper zlib; do
    unpack_source archive/pool/main/"$name"_*.dsc
    echo "patched-$name" | tee b/files/*/content >/dev/null
    write_patch $name
  done
  expected="patched-debhelper patched-zlib"
fi
import_sources --all
publish_collection
create_apt_root
update_apt_lists
install_packages curl
content=$(xargs <"$apt_root/usr/share/curl/content")
[ "$content" = "$expected" ] || report_failure "curl was built with '$content', expected '$expected'"
! grep -q stage1 "$apt_root"/var/lib/apt/lists/*staging_Packages update.log || report_failure "apt sees a stage 1"
report_pass "curl was built with '$content'"
