#!/bin/bash
# Promise: D4, "For a pending, failed, disputed or yanked .deb, apt gets the newest earlier accepted build."
# Trigger: release 1 has an accepted, patched build. Its rebuild in release 2 fails. 64 releases of another package follow.
# Expected: a new machine gets the build of release 1.
# Got: the channel offers it nothing, and apt installs the archive's unpatched file.
# CONTROL=1 publishes only 10 further releases.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo patched >b/files/tool/content
write_patch demo
import_sources demo
publish_collection
echo 'exit 1' >b/build.sh
write_patch demo
import_sources
release_count=65
! is_control || release_count=11
for version in $(seq $release_count); do
  write_synthetic_package unrelated "$version"
  hearth -q publish collection --channel staging >/dev/null || report_setup_error "publish failed"
done
hearth -q status --channel staging --wait --timeout 100 >/dev/null || report_setup_error "the last release has no result"
create_apt_root
update_apt_lists
install_packages tool
grep -q patched "$apt_root/usr/share/tool/content" || report_failure "the channel offers no build, and apt installed the archive's unpatched tool $(get_installed_version tool)"
report_pass "apt installed the patched tool $(get_installed_version tool)"
