#!/bin/bash
# CI: skipped, it is slow
# Promise: while a patch fails, `follow` builds the dependents with the last accepted patch (D14; docs/debian.md#failures).
# Trigger: a library's documentation does not reproduce. Its first and second patch are accepted, and its third fails to build.
# Expected: a program that embeds the library keeps the second patch.
# CONTROL=1 builds the documentation reproducibly.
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
has_verdict() { [[ $(hearth -q --json status "$1" 2>/dev/null | jq -r '.package.status') =~ ^(installable|needs_local_build)$ ]]; }
has_fallback() { hearth -q --json status library_previous 2>/dev/null | jq -e '.package' >/dev/null && has_verdict program; }
start_devnet 4
create_archive
create_source library 1.0-1 'library\nArchitecture: any' 'library-doc\nArchitecture: all'
create_source program 1.0-1 'program\nArchitecture: any'
sed -i '1a Build-Depends: library' sources/program/debian/control
echo 'if [ -d /usr/share/library ]; then cp /usr/share/library/content files/program/; fi' >sources/program/build.sh
is_control || echo "perl -MTime::HiRes -e 'print Time::HiRes::clock_gettime(1)' >files/library-doc/duration" >sources/library/build.sh
for name in library program; do upload_source main $name; done
sign_suite main
mkdir -p collection/patches
replace_patch first
start_follow --all
create_apt_root
wait_until has_content first
replace_patch second
wait_until has_content second
wait_until has_verdict library
# `follow` polls every second.
sleep 10
replace_patch third 'exit 1'
wait_until has_fallback
sleep 5
content=$(read_program)
[ "$content" = second ] || report_failure "apt has upgraded program from the second patch to $(get_installed_version program), which has the $content patch"
report_pass "program $(get_installed_version program) has the second patch"
