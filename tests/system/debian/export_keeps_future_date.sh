#!/bin/bash
# CI: skipped, it is slow
# Promise: `export-repository` signs the newest accepted builds for plain apt (D18; docs/debian.md#export-a-repository).
# Trigger: one export runs while the clock is a week ahead. The clock is corrected, and a patch is published and exported.
# Expected: a machine with the correct time gets the patch.
# CONTROL=1 keeps the correct time.
. "$(dirname "$0")/../lib/debian_demo.sh"
# Usage: export_channel [WRAPPER_COMMAND...]
export_channel() {
  "$@" hearth debian export-repository archive/export --sign-key archive@example.org --statement-key-file statement.key >export.log 2>&1
}
export GNUPGHOME=$work_directory/gnupg
command -v faketime >/dev/null || report_setup_error "faketime is not installed"
set_up_demo 'tool\nArchitecture: any'
import_sources demo
publish_collection
hearth -q key generate statement.key >/dev/null
export_channel || report_setup_error "the first export failed: $(cat export.log)"
create_apt_root
rm "$apt_root"/etc/apt/{sources.list.d,apt.conf.d}/*
echo "deb [arch=amd64 signed-by=$work_directory/keyring.gpg] $mirror_url/export staging main" >>"$apt_root/etc/apt/sources.list"
update_apt_lists
install_packages tool

is_control || export_channel env FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 faketime -f +7d
echo patched >b/files/tool/content
publish_patch
export_channel || report_failure "the export failed: $(cat export.log)"
apt-get update >update.log 2>&1
apt-get upgrade -y >upgrade.log 2>&1
[ "$(read_content tool)" = patched ] ||
  report_failure "the export exited 0 with the correct time, but apt keeps tool $(get_installed_version tool): $(grep -m1 '^E:' update.log)"
report_pass "apt has installed tool $(get_installed_version tool)"
