#!/bin/bash
# Promise: D3 ("`install` rechecks policy, yanks and every byte"), C8.
# Trigger: the mirrors are down, and the machine's own source was copied before a yank. The log is reachable, and reports the yank.
# Expected: `apt-get install` refuses the file, as `hearth install` does.
# Got: exit 0, and the yanked file is installed.
# CONTROL=1 keeps the mirrors running.
# shellcheck disable=SC1091,SC2154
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
sleep 3
cp devnet/nodes/mirror-0/data/evidence/head head.new && cp -a devnet/nodes/mirror-0/data mirror-copy 2>/dev/null
mv head.new mirror-copy/evidence/head || report_setup_error "cannot copy the mirror"
create_apt_root
hearth -q --home "$apt_root/hearth" init --trust-file "$HEARTH_TRUST_FILE" --source "$PWD/mirror-copy" >/dev/null || report_setup_error "init failed"
update_apt_lists
hearth yank tool "$(get_offered_version tool)" --channel staging --message 'deletes files' >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
is_control || jq -r '.nodes[] | select(.role == "mirror").pid' devnet/devnet.json | xargs kill -9
apt-get install -y tool >install.log 2>&1
exit_status=$?
grep '^[WE]:' install.log
! grep -qs faulty "$apt_root/usr/share/tool/content" || report_failure "apt-get install exited $exit_status and installed the yanked $(get_installed_version tool)"
grep -q yank install.log || report_setup_error "apt-get failed for another reason: $(grep -m1 '^E:' install.log)"
report_pass "apt-get install exited $exit_status: $(grep -m1 '^E:' install.log)"
