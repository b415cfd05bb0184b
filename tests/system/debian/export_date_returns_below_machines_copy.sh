#!/bin/bash
# CI: skipped, it is slow
# Promise: `export-repository` signs the newest accepted builds for plain apt (D18; docs/debian.md#export-a-repository).
# Trigger: a site's time server is a day ahead, so the exporter and a machine that updates both are. The time is corrected, and a
# patch is published and exported.
# Expected: that machine gets the patch, or its update fails.
# CONTROL=1 keeps the correct time.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_demo.sh"
export_channel() { "$@" hearth debian export-repository archive/export --sign-key archive@example.org --statement-key-file statement.key >export.log 2>&1; }
export GNUPGHOME=$work_directory/gnupg
clock=(env FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 faketime -f +1d)
! is_control || clock=(env)
set_up_demo 'tool\nArchitecture: any'
import_sources demo
publish_collection
hearth -q key generate statement.key >/dev/null
create_apt_root
rm "$apt_root"/etc/apt/{sources.list.d,apt.conf.d}/*
echo "deb [arch=amd64 signed-by=$work_directory/keyring.gpg] $mirror_url/export staging main" >>"$apt_root/etc/apt/sources.list"
mkdir first && ln -s "${first_program:-$(command -v hearth)}" first/hearth
PATH=$PWD/first:$PATH export_channel "${clock[@]}" || report_setup_error "the first export failed: $(cat export.log)"
"${clock[@]}" apt-get update >update.log 2>&1 || report_setup_error "the first update failed: $(cat update.log)"
install_packages tool
echo patched >b/files/tool/content
publish_patch
export_channel || report_setup_error "the export failed: $(cat export.log)"
apt-get update >update.log 2>&1 || report_pass "the update failed: $(grep '^[EW]:' update.log)"
apt-get upgrade -y >upgrade.log 2>&1
[ "$(read_content tool)" = patched ] || report_failure "export and update exited 0, but apt keeps tool $(get_installed_version tool): $(grep export update.log)"
report_pass "apt has installed tool $(get_installed_version tool)"
