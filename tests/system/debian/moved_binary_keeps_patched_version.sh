#!/bin/bash
# CI: required
# Promise: D6, "apt sees a higher version exactly when the content changes."
# Trigger: a machine has the patched tool 1.0-1+local1. An update moves `tool` to another source, as 1.0-1+deb13u1. The maintainer
# removes the patch, imports the new source and publishes it.
# Expected: the update replaces the installed build, as it does if the source keeps its name.
# Seen: the channel offers 1.0-1+deb13u1+~r2, which is lower, so the machine keeps the old file without a warning.
# CONTROL=1 keeps the source's name.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
new_source=successor
! is_control || new_source=demo
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool
create_source $new_source 1.0-1+deb13u1 'tool\nArchitecture: any'
echo 'echo updated >files/tool/content' >sources/$new_source/debian/update.sh
sed -i 's|build\.sh|debian/update.sh|g' sources/$new_source/debian/rules
upload_source main $new_source
sleep 1
sign_suite main
rm collection/patches/demo.patch collection/debian/packages/demo.toml
import_sources $new_source
publish_collection
upgrade_packages
[ "$(read_content tool)" = updated ] || report_failure "the channel offers $(get_offered_version tool), and the machine keeps $(get_installed_version tool)"
report_pass "apt installed the update as $(get_installed_version tool)"
