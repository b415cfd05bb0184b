#!/bin/bash
# Promise: D8, and "A machine that has installed a yanked build keeps it until you publish a correction" in docs/apt.md.
# Trigger: a machine has the patch libdemo1 1.0-1+local1 and `application`, which requires that exact version. The maintainer
# yanks the patch, and publishes only the library's source, without it.
# Expected: `apt-get full-upgrade` installs the correction, and the archive's `application`, which it satisfies.
# Seen: the correction is withheld because it would remove `application`, so the machine keeps the yanked library.
# CONTROL=1 keeps `application` in the channel.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'libdemo1\nArchitecture: any'
create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'
sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
cat >sources/application/build.sh <<'BUILD'
echo "shlibs:Depends=libdemo1 (= $(dpkg-query -W -f '${Version}' libdemo1 || echo 1.0-1))" >debian/substvars
BUILD
upload_source main application
sign_suite main
echo faulty >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources demo application
publish_collection
create_apt_root
update_apt_lists
install_packages application
yank_version libdemo1 1.0-1+local1
rm -r collection
if is_control; then import_sources demo application; else import_sources demo; fi
publish_collection
upgrade_packages
[ "$(read_content libdemo1)" = original ] ||
  report_failure "the yanked libdemo1 $(get_installed_version libdemo1) stays: $(grep ^W: update.log)"
report_pass "libdemo1 $(get_installed_version libdemo1) replaces the yanked build"
