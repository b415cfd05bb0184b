#!/bin/bash
# CI: skipped, it is slow
# Promise: under `follow`, a failure's dependents use the previous patch before the archive (D14; docs/debian.md#failures).
# Trigger: a program embeds a library. The library's second patch makes it irreproducible, so the program falls back to the first.
# The third patch, an attempt to repair that, fails to build.
# Expected: the program keeps the first patch.
# CONTROL=1 makes the second patch fail too.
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
read_program() { apt-get update >update.log 2>&1 && apt-get install -y program >install.log 2>&1 && cat "$apt_root/usr/share/program/content"; }
has_content() { [ "$(read_program)" = "$1" ]; }
has_status() { [ "$(hearth -q --json status "$1" 2>/dev/null | jq -r '.package.status')" = "$2" ]; }
start_devnet 4
create_archive
for name in library program; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
sed -i '1a Build-Depends: library' sources/program/debian/control
echo 'if [ -d /usr/share/library ]; then cp /usr/share/library/* files/program/; fi' >sources/program/build.sh
for name in library program; do upload_source main $name; done
sign_suite main
mkdir -p collection/patches
replace_patch first
start_follow --all
create_apt_root
wait_until has_content first
command="perl -MTime::HiRes -e 'print Time::HiRes::clock_gettime(1)' >files/library/object"
! is_control || command='exit 2'
replace_patch second "$command"
wait_until has_status library_previous installable
wait_until has_status program installable
replace_patch third 'exit 1'
wait_until grep -qs "$(sha256sum collection/patches/library.patch | head -c 8)" collection/debian/packages/library.toml
deadline=$((SECONDS + 90))
while ((SECONDS < deadline)); do
  content=$(read_program)
  [ "$content" != original ] || report_failure "apt has upgraded program from the first patch to $(get_installed_version program), which has no patch"
  sleep 2
done
report_pass "program $(get_installed_version program) has the $content patch"
