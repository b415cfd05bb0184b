#!/bin/bash
# Promise: D6, and docs/apt.md#versions: no version from a channel hides an update of the archive.
# Trigger: a patch has the version of Debian's next upload, which the machine takes. A release that was imported before that upload
# removes the patch.
# Expected: the machine keeps the security update.
# Seen: the unpatched 1.0-1 is raised above it and replaces it.
# CONTROL=1 gives the patch the version 1.0-1+local1. SOURCES_DIRECTORY=1 lists the archive in sources.list.d.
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
rm collection/patches/demo.patch
import_sources demo
upload_security_update
upgrade_packages
[ "$(read_content tool)" = secured ] || report_setup_error "apt did not install the update"
publish_collection
upgrade_packages
[ "$(read_content tool)" = secured ] || report_failure "tool $(get_installed_version tool), which is $(read_content tool), replaced the security update"
report_pass "tool $(get_installed_version tool) keeps the update"
