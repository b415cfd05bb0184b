#!/bin/bash
# Promises: D6 and docs/debian.md, "Versions": without a changelog entry, `apt upgrade` "takes the security update from the archive at
# once", and a version of the channel "must not hide an update from the archive, even after the channel has dropped the source".
# Trigger: the machine has the channel's unpatched native package 1.2, as 1.2+~r1. The archive gets 1.2a (or the version in
# UPDATE_VERSION, such as 1.2-1), and the channel drops the source.
# Expected: `apt-get full-upgrade` installs the archive's update.
# Seen: the machine keeps 1.2+~r1, without a warning.
# Cause: `+~r` sorts above a letter, and above the end of an upstream version. hearth-debian/src/version.rs, find_raised_candidate,
# looks for a hidden update only if the version is raised.
# CONTROL=1 gives the update the version 1.2+deb13u1.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
update_version=${UPDATE_VERSION:-1.2a}
! is_control || update_version=1.2+deb13u1
start_devnet
create_archive
create_source demo 1.2 'tool\nArchitecture: any'
echo '3.0 (native)' >sources/demo/debian/source/format
create_source other 1.0-1 'other\nArchitecture: any'
upload_source main demo
upload_source main other
sign_suite main
import_sources demo other
publish_collection
create_apt_root
update_apt_lists
install_packages tool
echo updated >sources/demo/files/tool/content
[[ $update_version != *-* ]] || echo '3.0 (quilt)' >sources/demo/debian/source/format
add_changelog_entry sources/demo demo "$update_version"
upload_source main demo
sleep 1
sign_suite main
rm collection/debian/packages/demo.toml
import_sources
publish_collection
upgrade_packages
[ "$(read_content tool)" = updated ] ||
  report_failure "the archive has $(apt-cache madison tool | awk '{ print $3; exit }'), the channel has no tool, and full-upgrade keeps $(get_installed_version tool)"
report_pass "apt installed tool $(get_installed_version tool)"
