#!/bin/bash
# CI: required
# Promise: `hearth debian export-repository` serves a channel to an apt without Hearth, incrementally (docs/debian.md).
# Trigger: a patch is published and exported, and is then yanked and removed.
# Expected: apt installs each state, only the changed file is written, and each file has a valid statement and a status.
# CONTROL=1 stops after the first export.
. "$(dirname "$0")/../lib/debian.sh"
# Usage: export_channel EXPECTED_WRITTEN_COUNT
export_channel() {
  hearth -q --json debian export-repository archive/export --sign-key archive@example.org --statement-key-file statement.key \
    --suite main --mirror "$mirror_url" --keyring keyring.gpg >export.json 2>&1 || report_failure "the export failed: $(cat export.json)"
  [ "$(jq .written_binary_count export.json)" = "$1" ] || report_failure "expected $1 written files, got $(cat export.json)"
  [ "$(find archive/export/pool -type f | wc -l)" = 4 ] || report_failure "the pool has $(find archive/export/pool -type f)"
  apt-get update --error-on=any >update.log 2>&1 || report_failure "apt-get update failed: $(tail -n 3 update.log)"
}
# Usage: check_content EXPECTED
check_content() {
  install_packages app other
  [ "$(<"$apt_root/usr/share/app/content")" = "$1" ] || report_failure "app $(get_installed_version app) lacks the content $1"
}
# Verifies the DSSE envelope of the file $1.
check_statement() {
  local type=application/vnd.in-toto+json
  jq -r .payload "$1.intoto.json" | base64 -d >payload
  jq -r '.signatures[0].sig' "$1.intoto.json" | base64 -d >signature
  printf 'DSSEv1 %s %s %s ' ${#type} $type "$(wc -c <payload)" | cat - payload >message
  openssl pkeyutl -verify -pubin -inkey archive/export/statement-key.pem -rawin -in message -sigfile signature >/dev/null &&
    [ "$(jq -r '.subject[0].digest.sha256' payload)" = "$(sha256sum <"$1" | head -c 64)" ] || report_failure "$1 has an invalid statement"
}
export GNUPGHOME=$work_directory/gnupg
start_devnet
create_archive
for name in app other; do
  create_source $name 1.0-1 "$name\nArchitecture: any"
  upload_source main $name
done
sign_suite main
import_sources app other
publish_collection
hearth -q key generate statement.key >/dev/null
create_apt_root
rm "$apt_root"/etc/apt/{sources.list.d,apt.conf.d}/*
echo "deb [arch=amd64 signed-by=$work_directory/keyring.gpg] $mirror_url/export staging main" >>"$apt_root/etc/apt/sources.list"
hearth -q debian export-repository archive --sign-key archive@example.org --statement-key-file statement.key 2>/dev/null &&
  report_failure "the export has written into another repository"
export_channel 2
check_content original
[ "$(get_installed_version app)" = 1.0-1+~r1 ] || report_failure "apt has installed app $(get_installed_version app)"
for path in archive/export/pool/*/*.deb; do check_statement "$path"; done
statuses=$(jq -r '[.[] | select(.name == "app").version] | join(" ")' archive/export/api/v0/pkgs/list)
[ "$statuses" = '1.0-1+~r1 1.0-1' ] || report_failure "the status list has app in the versions $statuses"
is_control && report_pass "apt has installed the export"

unpack_source archive/pool/main/app_1.0-1.dsc
echo patched >b/files/app/content
write_patch app
import_sources
publish_collection
export_channel 1
check_content patched
hearth -q yank app "$(get_installed_version app)" --channel staging --message faulty >yank.log 2>&1 || report_setup_error "$(cat yank.log)"
export_channel 1
[ -f archive/export/pool/app/app_1.0-1+~r1_amd64.deb ] || report_failure "after the yank, the pool has $(ls archive/export/pool/app)"
# The next export must replace apt's copy even if the clock has not passed that copy's modification time.
touch -d '+10 minutes' archive/export/dists/staging/InRelease "$apt_root"/var/lib/apt/lists/*_InRelease
rm collection/patches/app.patch
import_sources
publish_collection
export_channel 1
check_content original
export_channel 0
report_pass "apt has followed the export through a patch, its yank and its removal, to app $(get_installed_version app)"
