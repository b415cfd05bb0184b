#!/bin/bash
# Promise: D4 and D6 (a disputed binary falls back to its newest accepted build, and dependencies hold).
# Trigger: a machine has the upstream release 1.3-1 of libdemo1 and of `tool`, which requires libdemo1 (>= 1.3). Debian has
# 1.0-1+deb13u1. The channel publishes 1.3-2, in which libdemo1 is disputed. No i386 package is installed.
# Expected: `tool` 1.3-2 with libdemo1 1.3-1, which the channel still offers.
# Seen: `tool` 1.3-2 with the archive's libdemo1 1.0, under the version 1.3-1+~r0.
# CONTROL=1 keeps libdemo1 reproducible.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
operator_count=4 set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (>= ${source:Upstream-Version})'
echo 1.3 | tee b/files/{libdemo1,tool}/content
add_changelog_entry b demo 1.3-1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
upload_security_update
upgrade_packages
[ "$(read_content libdemo1)" = 1.3 ] || report_setup_error "libdemo1 is $(get_installed_version libdemo1) before the second release"
unpack_source archive/pool/main/demo_1.0-1+deb13u1.dsc
echo 1.3 | tee b/files/{libdemo1,tool}/content
is_control || echo "perl -MTime::HiRes -e 'print Time::HiRes::clock_gettime(1)' >files/libdemo1/duration" >b/build.sh
add_changelog_entry b demo 1.3-2
write_patch demo
import_sources demo
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
upgrade_packages
cat update.log upgrade.log
state="tool $(get_installed_version tool) has the files '$(read_content tool)', libdemo1 $(get_installed_version libdemo1) has '$(read_content libdemo1)'"
[ "$(read_content libdemo1)" = "$(read_content tool)" ] || report_failure "$state"
report_pass "$state"
