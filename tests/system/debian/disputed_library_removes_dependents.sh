#!/bin/bash
# Promises: D4 and D6 (for a disputed .deb "apt gets the newest earlier accepted build"; "Exact dependencies hold").
# Trigger: libdemo1 and demo-utils depend on libdemo-common (= ${source:Version}), and a program needs libdemo1. A patch with a
# changelog entry makes only libdemo1 irreproducible.
# Expected: `apt-get full-upgrade` keeps the earlier libdemo1 and the program.
# Got: the channel offers the earlier libdemo1 with the new libdemo-common, so apt removes the library and the program.
# CONTROL=1 makes the patch reproducible.
. "$(dirname "$0")/../lib/debian.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
start_devnet 4
create_archive
dependency='\nArchitecture: any\nDepends: libdemo-common (= ${source:Version})'
create_source demo 1.0-1 "libdemo1$dependency" "demo-utils$dependency" 'libdemo-common\nArchitecture: all'
upload_source main demo
build_binary main editor 1 amd64 'Priority: optional' 'Depends: libdemo1'
build_binary main viewer 1 amd64 'Priority: optional' 'Depends: demo-utils'
sign_suite main
import_sources demo
publish_collection
create_apt_root
update_apt_lists
install_packages editor viewer
unpack_source archive/pool/main/demo_1.0-1.dsc
echo patched >b/files/libdemo1/content
is_control || echo "perl -MTime::HiRes -e 'print Time::HiRes::clock_gettime(1)' >files/libdemo1/duration" >b/build.sh
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources
publish_collection
update_apt_lists
apt-get full-upgrade -y >upgrade.log 2>&1 || report_setup_error "full-upgrade failed: $(tail -n 3 upgrade.log)"
! grep -q '^Removing ' upgrade.log ||
  report_failure "the channel offers libdemo1 $(get_offered_version libdemo1) with libdemo-common $(get_offered_version libdemo-common); full-upgrade removed $(awk '/^Removing / { print $2 }' upgrade.log | xargs)"
report_pass "apt-get full-upgrade removed nothing; libdemo1 is $(get_installed_version libdemo1)"
