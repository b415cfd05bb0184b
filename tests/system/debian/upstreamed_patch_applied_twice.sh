#!/bin/bash
# Promises: D2 and D11 (a patch is applied completely or a command fails; it carries over to a security update).
# Trigger: the maintainer's patch inserts a paragraph. Debian's security update has the same fix. The maintainer imports again.
# Expected: the build fails, as `patch` does by default for a change that is already applied, or the fix is there once.
# Got: the build succeeds, and apt installs a file that has the paragraph twice.
# CONTROL=1 makes a security update without that fix.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
printf 'step_%s();\n\n' $(seq 12) >sources/demo/files/tool/content
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
sed -i 's/^step_3();$/&\n\nfree(buffer);/' b/files/tool/content
write_patch demo
import_sources demo
if ! is_control; then
  mkdir sources/demo/debian/patches
  cp collection/patches/demo.patch sources/demo/debian/patches/fix.patch
  echo fix.patch >sources/demo/debian/patches/series
fi
add_changelog_entry sources/demo demo 1.0-1+deb13u1
upload_source main-security demo
sign_suite main-security
run_import --suite main-security || report_pass "the import refused the patch"
hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1
case $? in
  0) ;;
  3) report_pass "the build failed: $(hearth -q logs demo --channel staging | tail -n 2 | paste -sd' ')" ;;
  *) report_setup_error "publish failed: $(cat publish.log)" ;;
esac
create_apt_root
update_apt_lists
install_packages tool
call_count=$(grep -c free "$apt_root/usr/share/tool/content")
[ "$call_count" = 1 ] || report_failure "tool $(get_installed_version tool) has $call_count calls of free(buffer), expected 1"
report_pass "tool $(get_installed_version tool) has the fix once"
