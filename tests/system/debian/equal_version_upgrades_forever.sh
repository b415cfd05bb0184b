#!/bin/bash
# Promise: D6 (apt sees a higher version exactly when the content changes).
# Trigger: a patch has the version of Debian's next upload, and the machine has taken that upload.
# Expected: further upgrades install nothing.
# Seen: each one installs the same file again, with one more `+~r0`.
# CONTROL=1 gives the patch the version 1.0-1+local1. SOURCES_DIRECTORY=1 lists the archive in sources.list.d.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
version=1.0-1+deb13u1
! is_control || version=1.0-1+local1
add_changelog_entry b demo $version
publish_patch
create_apt_root
[ -z "${SOURCES_DIRECTORY:-}" ] || mv "$apt_root/etc/apt/sources.list" "$apt_root/etc/apt/sources.list.d/debian.list"
update_apt_lists
install_packages tool
echo "echo secured >files/tool/content" >sources/demo/build.sh
upload_security_update
versions=()
for _ in 1 2 3; do
  upgrade_packages
  versions+=("$(get_installed_version tool)")
done
[ "${versions[0]}" = "${versions[2]}" ] || report_failure "three upgrades installed ${versions[*]}"
report_pass "tool stays at ${versions[0]}, and is $(read_content tool)"
