#!/bin/bash
# Promise: D7, "While NAME:i386 of a Multi-Arch: same library is installed, NAME is not offered and apt removes nothing."
# Trigger: libdemo1 (Multi-Arch: same) and demo-utils depend on libdemo-common (= ${source:Version}). The machine has these,
# libdemo1:i386 and an i386 program. The channel publishes a patch with a changelog entry.
# Expected: `apt-get full-upgrade` removes nothing.
# Got: the method withholds libdemo1 but offers the new libdemo-common, and apt removes both libraries and the i386 program.
# CONTROL=1 installs no i386 package.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'libdemo1\nArchitecture: any\nMulti-Arch: same\nDepends: libdemo-common (= ${source:Version})' \
  'libdemo-common\nArchitecture: all\nMulti-Arch: foreign' 'demo-utils\nArchitecture: any\nDepends: libdemo-common (= ${source:Version})'
upload_source main demo
build_binary main libdemo1 1.0-1 i386 'Source: demo' 'Multi-Arch: same' 'Priority: optional' 'Depends: libdemo-common (= 1.0-1)'
build_binary main game 1 i386 'Priority: optional' 'Depends: libdemo1'
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
import_sources demo
publish_collection
create_apt_root
update_apt_lists
if is_control; then install_packages libdemo1; else install_packages libdemo1/main game:i386; fi
install_packages demo-utils
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources
publish_collection
update_apt_lists
apt-get full-upgrade -y >upgrade.log 2>&1 || report_setup_error "full-upgrade failed: $(tail -n 3 upgrade.log)"
! grep -q '^Removing ' upgrade.log || report_failure "apt-get full-upgrade removed $(awk '/^Removing / { print $2 }' upgrade.log | xargs)"
report_pass "apt-get full-upgrade removed nothing"
