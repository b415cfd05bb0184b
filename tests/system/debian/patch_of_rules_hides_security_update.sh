#!/bin/bash
# CI: skipped, it is slow
# Promise: "A patch never sets the version that apt shows", and Debian's next update outranks every revision (D11, D23; docs/debian.md#patches).
# Trigger: a patch marks its binaries as local through debian/rules, with `dpkg-gencontrol -vVERSION+local1`. Debian then releases a security update.
# Expected: a command refuses the patch, or `apt full-upgrade` installs the update.
# CONTROL=1 leaves debian/rules unchanged.
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
is_control || sed -i 's/dpkg-gencontrol /&-v$(shell dpkg-parsechangelog -S Version)+local1 /' b/debian/rules
write_patch demo
publish_or_pass
create_apt_root
update_apt_lists
install_packages tool
echo secured >sources/demo/files/tool/content
upload_security_update
upgrade_packages
[ "$(read_content tool)" = secured ] ||
  report_failure "the archive has tool 1.0-1+deb13u1, but full-upgrade keeps $(get_installed_version tool), after $(grep -c '^W:' update.log) warnings"
report_pass "apt has installed tool $(get_installed_version tool)"
