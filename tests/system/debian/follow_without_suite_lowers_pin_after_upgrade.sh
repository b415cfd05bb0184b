#!/bin/bash
# CI: skipped, it needs a58d3112 in HEARTH_A58D3112
# Promise: `follow` accepts a lower version of a pinned binary only if it has every suite of the last import (D1; docs/debian.md#follow-the-archive).
# Trigger: a58d3112 has rebuilt a program with the security update of the library that it embeds, while another source keeps the
# earlier library. After the upgrade, `follow` starts without the security suite.
# Expected: it fails, and apt keeps the program with the update.
# CONTROL=1 imports once with the new program first.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
read_program() { apt-get update >update.log 2>&1 && apt-get install -y program >install.log 2>&1 && cat "$apt_root/usr/share/program/content"; }
has_result() { ! kill -0 "$follow_pid" 2>/dev/null || grep -q -e Published follow.log; }
mkdir released && ln -s "${HEARTH_A58D3112:?}" released/hearth
start_devnet
create_archive
for name in library other; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
create_source program 1.0-1 'program\nArchitecture: any\nBuilt-Using: library (= 1.0-1)'
sed -i '1a Build-Depends: library' sources/{program,other}/debian/control
echo 'if [ -d /usr/share/library ]; then cp /usr/share/library/content files/program/; fi' >sources/program/build.sh
for name in library other program; do upload_source main $name; done
sign_suite main
PATH=$PWD/released:$PATH import_sources program other --rebuild changed
echo secured >sources/library/files/library/content
add_changelog_entry sources/library library 1.0-1+deb13u1
upload_source main-security library
sign_suite main-security
# The point release is the later InRelease.
sign_suite main
PATH=$PWD/released:$PATH import_sources --suite main-security
! is_control || import_sources --suite main-security
publish_collection
create_apt_root
[ "$(read_program)" = secured ] || report_setup_error "program lacks the library's update"
start_follow
for _ in $(seq 60); do has_result && break; sleep 1; done
hearth -q status --wait --timeout 100 >status.log 2>&1
sleep 3
[ "$(read_program)" = secured ] || report_failure "follow has published program $(get_installed_version program) with the library before its security update"
report_pass "program keeps the update: $(tail -n 2 follow.log)"
