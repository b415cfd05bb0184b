#!/bin/bash
# CI: skipped, it is slow
# Promise: a patch is applied, or else a command fails (D2; docs/debian.md#patches).
# Trigger: the archive removes a source whose update was imported but not published, so `follow` empties its recipe and keeps the
# channel's package. The maintainer then writes a patch for it, imports and publishes.
# Expected: apt gets the patch, or a command fails.
# CONTROL=1 omits the unpublished update, so that the source keeps its recipe.
. "$(dirname "$0")/../lib/debian_follow.sh"
start_devnet
create_archive
for name in demo other; do
  create_source $name 1.0-1 "$name\nArchitecture: any"
  upload_source main $name
done
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
import_sources --all --rebuild changed
publish_collection
if ! is_control; then
  add_changelog_entry sources/demo demo 1.0-2
  upload_source main demo
  sign_suite main
  import_sources
fi
rm archive/pool/main/demo_*
add_changelog_entry sources/other other 1.0-2
upload_source main other
sign_suite main
start_follow --all
create_apt_root
wait_until is_offered_with_revision other 1.0-2
kill "$follow_pid"
wait "$follow_pid"

echo patched >b/files/demo/content
write_patch demo
run_import || report_pass "the import failed: $(cat import.log)"
hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1 || report_pass "publish failed: $(cat publish.log)"
update_apt_lists
install_packages demo
[ "$(cat "$apt_root/usr/share/demo/content")" = patched ] ||
  report_failure "import and publish --strict exited 0, but demo $(get_installed_version demo) lacks the patch; the import printed: $(cat import.log)"
report_pass "demo $(get_installed_version demo) has the patch"
