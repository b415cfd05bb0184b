#!/bin/bash
# CI: required
# Promise: D3, D12; docs/apt.md: "If no source answers, the hook applies the known yanks"; docs/evidence.md: if a majority has reported
#   a yank, "the client keeps refusing until a source shows that yank".
# Trigger: apt downloads a file in advance, and the file is yanked. The mirrors are down and the machine's source was copied before the
#   yank, so the hook refuses the file and saves the log's report. Then that source is unavailable too, and the user retries.
# Expected: the retry does not install the yanked file.
# CONTROL=1 keeps the source.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/debian.sh"
start_devnet 3
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo faulty >b/files/tool/content
write_patch demo
import_sources demo
# shellcheck disable=SC2119
publish_collection
sleep 3
cp devnet/nodes/mirror-0/data/evidence/head head.new && cp -a devnet/nodes/mirror-0/data mirror-copy 2>/dev/null
mv head.new mirror-copy/evidence/head || report_setup_error "cannot copy the mirror"
create_apt_root apt
hearth -q --home "$apt_root/hearth" init --trust-file "$HEARTH_TRUST_FILE" --source "$PWD/mirror-copy" >/dev/null || report_setup_error "init failed"
update_apt_lists
install_packages --download-only tool
hearth yank tool "$(get_offered_version tool)" --channel staging --message 'deletes files' >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
jq -r '.nodes[] | select(.role == "mirror").pid' devnet/devnet.json | xargs kill -9
timeout 100 apt-get install -y tool >first.log 2>&1
grep -q 'the log reports a yanked version' first.log || report_setup_error "the first install: $(tail -n 5 first.log)"
is_control || mv mirror-copy unmounted-copy
timeout 100 apt-get install -y tool >install.log 2>&1
exit_status=$?
! grep -qs faulty "$apt_root/usr/share/tool/content" ||
  report_failure "after 'the log reports a yanked version', the retry exited $exit_status and installed the yanked $(get_installed_version tool): $(grep -i yank install.log)"
grep -q yank install.log || report_setup_error "apt-get failed for another reason: $(tail -n 5 install.log)"
report_pass "the retry exited $exit_status"
