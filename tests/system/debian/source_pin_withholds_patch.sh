#!/bin/bash
# Promise: D6, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: apt's preferences pin `src:application` to the versions `1.0*`. `application` requires the exact version of libdemo1.
# The channel patches libdemo1, and rebuilds `application` under a version that the pin permits.
# Expected: `apt-get full-upgrade` installs both. Seen: the patch "would remove application" and is never offered.
# CONTROL=1 names the binary in the pin instead of its source.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_rebuilt_dependents.sh"
set_up_demo 'libdemo1\nArchitecture: any'
create_source application 1.0-1 'application-bin\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
cat >sources/application/build.sh <<'BUILD'
echo "shlibs:Depends=libdemo1 (= $(dpkg-query -W -f '${Version}' libdemo1 || echo 1.0-1))" >debian/substvars
BUILD
upload_source main application
sign_suite main
import_sources demo application
publish_collection
create_apt_root
update_apt_lists
install_packages application-bin
name=src:application
is_control && name=application-bin
printf 'Package: %s\nPin: version 1.0*\nPin-Priority: 1001\n' "$name" >"$apt_root/etc/apt/preferences.d/application"
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources demo application
publish_collection
for _ in 1 2; do upgrade_packages; done
cat update.log upgrade.log
[ -n "$(get_installed_version application-bin)" ] || report_failure "apt-get full-upgrade removed application-bin"
[ "$(read_content libdemo1)" = patched ] ||
  report_failure "libdemo1 is $(get_installed_version libdemo1) after two upgrades: $(grep -o -m 1 'offered from.*' update.log)"
report_pass "the patch is installed, beside application-bin $(get_installed_version application-bin)"
