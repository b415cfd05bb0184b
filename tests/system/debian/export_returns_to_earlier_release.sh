#!/bin/bash
# CI: required
# Promise: D18, V12: an export signs the newest accepted builds, and no older release replaces one that it has seen.
# Trigger: the directory holds an export of release 2, which has a patch. The next export runs with a new client home, as in a
#   CI container, from a source that was copied at release 1. The mirrors are down, and the log reports release 2.
# Expected: the export fails and keeps release 2.
# CONTROL=1 keeps the mirrors running.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_demo.sh"
export_channel() {
  hearth "$@" debian export-repository archive/export --sign-key archive@example.org --statement-key-file statement.key >export.log 2>&1
}
export GNUPGHOME=$work_directory/gnupg
set_up_demo 'tool\nArchitecture: any'
import_sources demo
publish_collection
hearth -q key generate statement.key >/dev/null
sleep 2
cp devnet/nodes/mirror-0/data/evidence/head head.new && cp -a devnet/nodes/mirror-0/data mirror-copy 2>/dev/null
mv head.new mirror-copy/evidence/head || report_setup_error "cannot copy the mirror"
echo patched >b/files/tool/content
publish_patch
export_channel || report_setup_error "the first export failed: $(cat export.log)"
grep -q '^Description: Release 2 ' archive/export/dists/staging/InRelease || report_setup_error "the first export is not of release 2"

hearth -q --home new-home init --trust-file "$HEARTH_TRUST_FILE" --channel staging --source "$work_directory/mirror-copy" >/dev/null ||
  report_setup_error "hearth init failed"
is_control || jq -r '.nodes[] | select(.role == "mirror").pid' devnet/devnet.json | xargs kill -9
export_channel --home new-home
status=$?
create_apt_root
rm "$apt_root"/etc/apt/{sources.list.d,apt.conf.d}/*
echo "deb [arch=amd64 signed-by=$work_directory/keyring.gpg] $mirror_url/export staging main" >>"$apt_root/etc/apt/sources.list"
update_apt_lists
install_packages tool
[ "$(read_content tool)" = patched ] ||
  report_failure "the second export exited $status, and apt installs the unpatched tool $(get_installed_version tool): $(cat export.log)"
report_pass "the second export exited $status, and apt installs the patched tool"
