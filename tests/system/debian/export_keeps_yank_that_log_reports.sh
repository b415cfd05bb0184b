#!/bin/bash
# CI: required
# Promise: an export has the newest build that the policy accepts, and deletes a yanked file (D18, D19; docs/debian.md#export-a-repository).
# Trigger: a build is exported and then yanked. The mirrors are down, and the exporter's own source was copied before the yank.
# The log is reachable, and reports the yank.
# Expected: the next export fails, or no longer serves the file. The apt method refuses that file in the same state.
# CONTROL=1 keeps the mirrors running.
. "$(dirname "$0")/../lib/debian.sh"
export_channel() {
  hearth --home exporter debian export-repository archive/export --channel staging --sign-key archive@example.org \
    --statement-key-file statement.key >export.log 2>&1
}
export GNUPGHOME=$work_directory/gnupg
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo faulty >b/files/tool/content
write_patch demo
import_sources demo
publish_collection
sleep 3
cp devnet/nodes/mirror-0/data/evidence/head head.new && cp -a devnet/nodes/mirror-0/data mirror-copy 2>/dev/null
mv head.new mirror-copy/evidence/head || report_setup_error "cannot copy the mirror"
hearth -q --home exporter init --trust-file "$HEARTH_TRUST_FILE" --source "$PWD/mirror-copy" >/dev/null || report_setup_error "init failed"
hearth -q key generate statement.key >/dev/null
export_channel || report_setup_error "the first export failed: $(cat export.log)"
hearth yank tool 1.0-1+~r1 --channel staging --message 'deletes files' >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
is_control || jq -r '.nodes[] | select(.role == "mirror").pid' devnet/devnet.json | xargs kill -9
export_channel || report_pass "the export failed: $(cat export.log)"

create_apt_root
rm "$apt_root"/etc/apt/{sources.list.d,apt.conf.d}/*
echo "deb [arch=amd64 signed-by=$work_directory/keyring.gpg] $mirror_url/export staging main" >>"$apt_root/etc/apt/sources.list"
update_apt_lists
install_packages tool
! grep -qs faulty "$apt_root/usr/share/tool/content" ||
  report_failure "the export exited 0, and apt installed the yanked $(get_installed_version tool) from it; it printed: $(cat export.log)"
report_pass "apt has installed tool $(get_installed_version tool)"
