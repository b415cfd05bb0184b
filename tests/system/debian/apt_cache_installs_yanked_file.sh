#!/bin/bash
# CI: required
# Promise: D3 ("`install` rechecks policy, yanks and every byte").
# Trigger: apt downloads a file in advance (`--download-only`, as apt-daily does). The publisher yanks its version. 35 s later the
# machine runs `apt-get install`.
# Expected: the yanked file is not installed.
# Got: apt takes it from its cache without the method, and installs it.
# CONTROL=1 downloads nothing in advance.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
import_sources demo
echo faulty >b/files/tool/content
write_patch demo
import_sources
publish_collection
create_apt_root
update_apt_lists
version=$(get_offered_version tool)
is_control || install_packages --download-only tool
hearth yank tool "$version" --channel staging --message 'deletes files' >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
sleep 35
apt-get install -y tool >install.log 2>&1
exit_status=$?
! grep -qs faulty "$apt_root/usr/share/tool/content" || report_failure "apt-get install exited $exit_status and installed the yanked $(get_installed_version tool)"
report_pass "apt-get install exited $exit_status: $(grep -m1 '^E:' install.log)"
