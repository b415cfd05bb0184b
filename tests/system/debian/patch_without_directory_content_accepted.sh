#!/bin/bash
# Promise: D2 (docs/debian.md#patches: `import` fails for "a diff without the content of a new or binary file").
# Trigger: the maintainer replaces a file with a directory of the same name, and writes the patch with the documented `diff -ruNa`.
# diff prints "File a/... is a regular file while file b/... is a directory" instead of the content.
# Expected: a command fails, or the binary has the directory.
# Got: every command succeeds, and the binary has only the other half of the change.
# CONTROL=1 gives the directory another name.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
echo 'allow all' >sources/demo/files/tool/rules
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
name=rules
! is_control || name=rules.d
rm b/files/tool/rules
mkdir b/files/tool/$name
echo 'deny all' >b/files/tool/$name/default
echo patched >b/files/tool/content
write_patch demo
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
[ -f "$apt_root/usr/share/tool/$name/default" ] ||
  report_failure "every command succeeded; the binary lacks $name/default, and the patch says: $(grep '^File ' collection/patches/demo.patch)"
report_pass "the binary has $name/default"
