#!/bin/bash
# CI: skipped, it is slow
# Promise: under `follow`, the dependents of a disputed package are built with a fallback, and are labelled (D14; docs/debian.md#failures).
# Trigger: a library does not build reproducibly, and a patched program links it statically.
# Expected: the program is built with the archive's library, so apt gets it with its patch.
# CONTROL=1 makes the library's build fail instead.
. "$(dirname "$0")/../lib/debian_follow.sh"
get_status() { hearth -q --json status "$1" 2>/dev/null | jq -r '.package.status'; }
has_verdict() { [[ $(get_status "$1") =~ ^(installable|needs_local_build|disputed|failed|inconclusive|blocked)$ ]]; }
start_devnet 4
create_archive
for name in library program; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
sed -i '1a Build-Depends: library' sources/program/debian/control
command="perl -MTime::HiRes -e 'print Time::HiRes::clock_gettime(1)' >files/library/object"
is_control && command='exit 1'
echo "echo 0 >files/library/object; if [ -d /build/reproducible-path ]; then $command; fi" >sources/library/build.sh
echo 'if [ -f /usr/share/library/object ]; then cp /usr/share/library/object files/program/; fi' >sources/program/build.sh
for name in library program; do upload_source main $name; done
sign_suite main
unpack_source archive/pool/main/program_1.0-1.dsc
echo patched >b/files/program/content
write_patch program
start_follow --all --rebuild transitive
create_apt_root
wait_until has_verdict library
wait_until has_verdict program
# `follow` polls every second.
deadline=$((SECONDS + 45))
until is_offered_with_revision program 1.0-1; do
  ((SECONDS < deadline)) || report_failure "library is $(get_status library), and 45 s later program is $(get_status program), has no fallback" \
    "and is not offered: $(grep -m1 'not offered.*program' update.log)"
  sleep 1
done
install_packages program
[ "$(cat "$apt_root/usr/share/program/content")" = patched ] || report_failure "program $(get_installed_version program) lacks its patch"
report_pass "library is $(get_status library), and apt has installed the patched program $(get_installed_version program)"
