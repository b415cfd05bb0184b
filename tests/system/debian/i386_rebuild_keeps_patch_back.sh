#!/bin/bash
# Promise: D6, and "the method therefore offers the archive's i386 file under the version of NAME" in docs/apt.md.
# Trigger: both instances of libdemo1 1.0-1+~r1 are installed. Debian rebuilds it for i386 alone, as 1.0-1+b1. The channel then
# publishes a patch without a changelog entry.
# Expected: apt installs the patch, or `apt-get update` warns.
# Seen: apt's candidates are 1.0-1+~r2 for amd64 and 1.0-1+b1 for i386, so it keeps both back.
# CONTROL=1 omits the rebuild.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any\nMulti-Arch: same'
build_i386_library 1.0-1 original
sign_suite main
publish_without_patch
create_apt_root
update_apt_lists
install_packages libdemo1/main libdemo1:i386
upgrade_packages
is_control || build_binary main libdemo1 1.0-1+b1 i386 'Source: demo (1.0-1)' 'Multi-Arch: same'
sleep 1
sign_suite main
echo patched >b/files/libdemo1/content
publish_patch
upgrade_packages
cat update.log upgrade.log
[ "$(read_content libdemo1)" = patched ] || grep -q '^W:.*libdemo1' update.log ||
  report_failure "libdemo1 $(get_installed_version libdemo1:amd64) has no patch, and apt-get update gave no warning"
report_pass "libdemo1 is $(read_content libdemo1)"
