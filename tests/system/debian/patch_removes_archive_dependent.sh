#!/bin/bash
# Promise: D6, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: `plugin`, which only the archive has, requires libdemo1 (= 1.0-1). The channel patches the library as 1.0-1+local1.
# Expected: `apt-get full-upgrade` removes nothing.
# Seen: it removes `plugin`, and `apt-get update` gives no warning.
# CONTROL=1 omits the patch's changelog entry.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
build_binary main plugin 1 amd64 'Depends: libdemo1 (= 1.0-1)'
sign_suite main
echo patched >b/files/libdemo1/content
is_control || add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool=1.0-1 libdemo1=1.0-1 plugin
upgrade_packages
cat update.log upgrade.log
[ -n "$(get_installed_version plugin)" ] ||
  report_failure "apt-get full-upgrade removed plugin, and apt-get update gave $(grep -c '^W:' update.log) warnings"
report_pass "plugin stays beside libdemo1 $(get_installed_version libdemo1)"
