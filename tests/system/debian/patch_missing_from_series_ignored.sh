#!/bin/bash
# Promise: D2 (docs/debian.md#patches: the build fails for "a new quilt patch that `series` does not list").
# Trigger: a source of format 1.0 applies debian/patches/series in its debian/rules. The maintainer's patch adds
# debian/patches/fix.patch and forgets `series`.
# Expected: a command or the build fails.
# Got: the build succeeds as 1.0+local1, and apt installs it without the fix.
# CONTROL=1 lists the patch in `series`.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0 'tool\nArchitecture: any'
echo 1.0 >sources/demo/debian/source/format
mkdir sources/demo/debian/patches
: >sources/demo/debian/patches/series
printf 'build: patch-stamp\npatch-stamp:\n\tset -e; for name in $$(cat debian/patches/series); do patch -p1 <debian/patches/$$name; done; touch $@\n' >>sources/demo/debian/rules
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0.dsc
printf -- '--- a/files/tool/content\n+++ b/files/tool/content\n@@ -1 +1 @@\n-original\n+fixed\n' >b/debian/patches/fix.patch
! is_control || echo fix.patch >b/debian/patches/series
add_changelog_entry b demo 1.0+local1
write_patch demo
run_import demo || report_pass "the import refused the patch"
hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1
case $? in
  0) ;;
  3) report_pass "the build failed: $(hearth -q logs demo --channel staging | grep -m1 error)" ;;
  *) report_setup_error "publish failed: $(cat publish.log)" ;;
esac
create_apt_root
update_apt_lists
install_packages tool
content=$(cat "$apt_root/usr/share/tool/content")
[ "$content" = fixed ] || report_failure "every command succeeded, and tool $(get_installed_version tool) has the content '$content', expected 'fixed'"
report_pass "the binary has the fix"
