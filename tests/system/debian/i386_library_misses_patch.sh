#!/bin/bash
# CI: required
# Promise: D6 ("apt sees a higher version exactly when the content changes"). D7 documents the exception.
# Trigger: a machine has libdemo1 (Multi-Arch: same) for amd64 and i386. The channel publishes a security patch of it.
# Expected: the patch reaches the amd64 library, or an apt command fails, so that an unattended upgrade reports it.
# Got: `apt-get update` warns and exits 0, `apt-get upgrade` exits 0, and the library stays unpatched.
# CONTROL=1 installs no i386 package.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'libdemo1\nArchitecture: any\nMulti-Arch: same'
upload_source main demo
build_binary main libdemo1 1.0-1 i386 'Source: demo' 'Multi-Arch: same' 'Priority: optional'
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
import_sources demo
publish_collection
create_apt_root
update_apt_lists
if is_control; then install_packages libdemo1/main; else install_packages libdemo1/main libdemo1:i386; fi
echo patched >b/files/libdemo1/content
write_patch demo
import_sources
publish_collection
apt-get update >update.log 2>&1 && apt-get upgrade -y >upgrade.log 2>&1 || report_pass "apt reported an error: $(grep -h '^E:' update.log upgrade.log)"
grep -q patched "$apt_root/usr/share/libdemo1/content" ||
  report_failure "update and upgrade exited 0, and libdemo1:amd64 stays the unpatched $(get_installed_version libdemo1:amd64); $(grep '^W:' update.log)"
report_pass "libdemo1:amd64 is the patched $(get_installed_version libdemo1:amd64)"
