#!/bin/bash
# CI: skipped, it is slow
# Promise: a patch reaches every root with that binary (D17; docs/debian-roots.md).
# Trigger: a program embeds a patched library that keeps its recipe, because the archive has a new source but no binary of it.
# The maintainer yanks the patch, and then corrects it.
# Expected: apt gets a program with the corrected patch.
# CONTROL=1 omits the yank.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
has_content() { apt-get update >update.log 2>&1 && apt-get install -y "$1" >install.log 2>&1 && grep -qx "$2" "$apt_root/usr/share/$1/content"; }
set_up_faulty_library
start_follow --all
create_apt_root
wait_until has_content program faulty
version=$(get_offered_version library)
add_changelog_entry sources/library library 1.0-2
upload_source main library
rm archive/pool/main/library_1.0-2_amd64.deb archive/pool/main/library_1.0-1.d*
sign_suite main
wait_until grep -q 'Cannot update' follow.log
if ! is_control; then
  hearth yank library "$version" --channel staging --message faulty >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
  wait_until grep -qs '"is_yanked": true' collection/debian/fallbacks.json
fi
sed -i 's/^+faulty/+corrected/' collection/patches/library.patch
wait_until has_content library corrected
deadline=$((SECONDS + 45))
until has_content program corrected; do
  ((SECONDS < deadline)) || report_failure "library has the corrected patch, but program $(get_installed_version program) embeds the $(cat "$apt_root/usr/share/program/content") one"
  sleep 1
done
report_pass "program $(get_installed_version program) has the corrected patch"
