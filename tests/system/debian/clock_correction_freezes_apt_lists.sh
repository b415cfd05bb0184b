#!/bin/bash
# CI: required
# Promises: D3 and D6 ("apt sees a higher version exactly when the content changes").
# Trigger: the machine's clock is a day ahead during one `apt-get update`, and is then corrected. The channel publishes a fix.
# Expected: the next `apt-get update` shows the fix, or fails.
# Got: the method dates `Release` by the local clock, so apt discards every later one as older. Updates exit 0 without a warning
# and the lists stay frozen until the clock reaches the wrong date. An ordinary archive is not affected.
# CONTROL=1 leaves the clock alone.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
import_sources demo
publish_collection
create_apt_root
offset=+1d
! is_control || offset=+0d
DONT_FAKE_MONOTONIC=1 faketime -f $offset apt-get update >update.log 2>&1 || report_setup_error "apt-get update failed: $(tail -n 1 update.log)"
install_packages tool
unpack_source archive/pool/main/demo_1.0-1.dsc
echo fixed >b/files/tool/content
write_patch demo
import_sources
publish_collection
apt-get update >update.log 2>&1 || report_pass "apt-get update failed: $(tail -n 1 update.log)"
install_packages tool
grep -q fixed "$apt_root/usr/share/tool/content" ||
  report_failure "apt-get update exited 0 without a warning, and the channel still offers tool $(get_offered_version tool) without the fix of release 2"
report_pass "apt has tool $(get_installed_version tool)"
