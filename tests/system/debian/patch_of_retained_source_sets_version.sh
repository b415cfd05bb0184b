#!/bin/bash
# CI: skipped, it is slow
# Promise: a patch never sets apt's version, and Debian's next update outranks every revision (D11, D23; docs/debian.md#patches).
# Trigger: the archive has a security update's source but not yet its binary, so the source keeps its recipe. The maintainer adds a
# patch with `dpkg-gencontrol -vVERSION+local1`.
# Expected: a command refuses the patch, or `apt full-upgrade` installs the update once the archive has its binary.
# CONTROL=1 adds the patch before the archive has the update's source.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
set_up_demo 'tool\nArchitecture: any'
import_sources demo --rebuild changed
publish_collection
echo secured >sources/demo/files/tool/content
add_changelog_entry sources/demo demo 1.0-1+deb13u1
upload_source main demo
mv archive/pool/main/tool_1.0-1+deb13u1_amd64.deb .
is_control || sign_suite main
echo patched >b/files/tool/content
sed -i 's/dpkg-gencontrol /&-v$(shell dpkg-parsechangelog -S Version)+local1 /' b/debian/rules
write_patch demo
publish_or_pass
create_apt_root
update_apt_lists
install_packages tool
mv tool_1.0-1+deb13u1_amd64.deb archive/pool/main/
sign_suite main
upgrade_packages
[ "$(read_content tool)" = secured ] || report_failure "the archive has tool 1.0-1+deb13u1, but full-upgrade keeps $(get_installed_version tool)"
report_pass "apt has installed tool $(get_installed_version tool)"
