#!/bin/bash
# Promise: D2 (docs/debian.md#patches: the build fails for "a new quilt patch ... in a source that does not use quilt").
# Trigger: the maintainer's patch adds debian/patches/fix.patch and its series to a 3.0 (native) source. The source does not use
# quilt, but its debian/rules contains the substring "patch", here in a comment on a NetworkManager dispatcher script.
# Expected: a command or the build fails, or the binary has the fix.
# Got: the build succeeds as 1.0+local1, and apt installs it without the fix.
# CONTROL=1 leaves out the comment.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0 'tool\nArchitecture: any'
echo '3.0 (native)' >sources/demo/debian/source/format
is_control || echo '# The NetworkManager dispatcher script is not installed.' >>sources/demo/debian/rules
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0.dsc
mkdir b/debian/patches
printf -- '--- a/files/tool/content\n+++ b/files/tool/content\n@@ -1 +1 @@\n-original\n+fixed\n' >b/debian/patches/fix.patch
echo fix.patch >b/debian/patches/series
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
