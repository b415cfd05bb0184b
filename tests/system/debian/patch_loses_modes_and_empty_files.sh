#!/bin/bash
# Promise: D2, "A patch is applied completely or a command fails."
# Trigger: a patch from `git diff` adds an executable script and an empty file to the source's files, and also adds a quilt patch.
# Expected: the binary has the executable script and the empty file, or a command fails.
# Got: every command succeeds; the script is not executable and the empty file is missing.
# CONTROL=1 leaves out the quilt patch.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
printf '#!/bin/sh\n' >b/files/tool/hook
chmod +x b/files/tool/hook
touch b/files/tool/__init__.py
if ! is_control; then
  mkdir -p b/debian/patches
  printf -- '--- a/files/tool/content\n+++ b/files/tool/content\n@@ -1 +1 @@\n-original\n+fixed\n' >b/debian/patches/fix.patch
  echo fix.patch >b/debian/patches/series
fi
mkdir -p collection/patches
git diff --no-index --no-prefix a b | sed -E 's|^diff --git b/|diff --git a/|' >collection/patches/demo.patch
run_import demo || report_pass "the import refused the patch"
hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1
case $? in
  0) ;;
  3) report_pass "the build failed: $(hearth -q logs demo --channel staging | tail -n 2 | paste -sd' ')" ;;
  *) report_setup_error "publish failed: $(cat publish.log)" ;;
esac
create_apt_root
update_apt_lists
install_packages tool
directory=$apt_root/usr/share/tool
[ -x "$directory/hook" ] && [ -f "$directory/__init__.py" ] ||
  report_failure "every command succeeded; expected an executable hook and __init__.py, got: $(cd "$directory" && stat -c '%n (%a)' * | xargs)"
report_pass "the binary has the executable script and the empty file"
