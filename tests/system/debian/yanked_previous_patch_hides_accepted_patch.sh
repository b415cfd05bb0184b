#!/bin/bash
# CI: skipped, it is an open bug
# Promise: while a patch fails, `follow` builds the dependents with the last accepted patch (D14; docs/debian.md#failures).
# Trigger: a library's second patch makes `program` irreproducible, so that falls back to the first. `other` reproduces with the second.
# The maintainer yanks the first patch, so no dependent uses it. The third patch fails to build.
# Expected: `other` keeps the second patch.
# CONTROL=1 makes the second patch reproducible. VARIANT=unyanked omits the yank.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
# Usage: replace_patch CONTENT [BUILD_COMMAND]
replace_patch() {
  unpack_source archive/pool/main/library_1.0-1.dsc
  echo "$1" >b/files/library/content
  [ -z "${2:-}" ] || echo "$2" >b/build.sh
  diff -ruNa a b >new.patch
  mv new.patch collection/patches/library.patch
}
read_content() { apt-get update >update.log 2>&1 && apt-get install -y other >install.log 2>&1 && cat "$apt_root/usr/share/other/content"; }
has_content() { [ "$(read_content)" = "$1" ]; }
has_status() { [ "$(hearth -q --json status "$1" 2>/dev/null | jq -r '.package.status')" = "$2" ]; }
start_devnet 4
create_archive
for name in library program other; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
sed -i '1a Build-Depends: library' sources/{program,other}/debian/control
echo 'if [ -d /usr/share/library ]; then cp /usr/share/library/* files/program/; fi' >sources/program/build.sh
echo 'if [ -d /usr/share/library ]; then cp /usr/share/library/content files/other/; fi' >sources/other/build.sh
for name in library program other; do upload_source main $name; done
sign_suite main
mkdir -p collection/patches
replace_patch first
start_follow --all
create_apt_root
wait_until has_content first
version=$(get_offered_version library)
command="perl -MTime::HiRes -e 'print Time::HiRes::clock_gettime(1)' >files/library/object"
! is_control || command=true
replace_patch second "$command"
wait_until has_content second
is_control || wait_until has_status library_previous installable
wait_until has_status program installable
if [ "${VARIANT:-}" != unyanked ]; then
  hearth yank library "$version" --channel staging --message faulty >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
  wait_until grep -qs '"is_yanked": true' collection/debian/fallbacks.json
fi
sleep 3
has_content second || report_setup_error "other lost the second patch before the third"
old_version=$(get_installed_version other)
replace_patch third 'exit 1'
wait_until grep -qs "$(sha256sum collection/patches/library.patch | head -c 8)" collection/debian/packages/library.toml
deadline=$((SECONDS + 35))
while ((SECONDS < deadline)); do
  content=$(read_content)
  [[ $content != original && $content != first ]] || report_failure "apt has upgraded other from $old_version with the second patch to $(get_installed_version other), whose content is '$content'"
  sleep 1
done
report_pass "other $(get_installed_version other) (earlier $old_version) has the $content patch: $(jq -c 'del(.patch_yanks)' collection/debian/fallbacks.json)"
