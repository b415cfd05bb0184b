#!/bin/bash
# Promise: D7 ("apt removes nothing"), and invariant 3 in hearth-debian/src/method/offers.rs ("on any architecture").
# Trigger: a machine has an i386 binary that is not `Multi-Arch: same`, and that requires the exact version of an `Architecture: all`
# sibling. The channel patches the source as 1.0-1+local1.
# Expected: `apt-get full-upgrade` removes nothing.
# Seen: it removes the i386 binary, and `apt-get update` gives no warning.
# CONTROL=1 omits the patch's changelog entry.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'common\nArchitecture: all\nMulti-Arch: foreign' 'tool\nArchitecture: any\nDepends: common (= ${source:Version})'
build_binary main tool32 1.0-1 i386 'Source: demo' 'Depends: common (= 1.0-1)'
sign_suite main
echo patched >b/files/tool/content
is_control || add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages tool=1.0-1 common=1.0-1 tool32:i386
upgrade_packages
cat update.log upgrade.log
[ -n "$(get_installed_version tool32:i386)" ] ||
  report_failure "apt-get full-upgrade removed tool32:i386, and apt-get update gave $(grep -c '^W:' update.log) warnings"
report_pass "tool32:i386 stays beside common $(get_installed_version common)"
