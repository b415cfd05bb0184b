#!/bin/bash
# CI: required
# Promise: D4, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: a machine has the patched libdemo1 1.0-1+local1 and the archive's `plugin`, which requires libdemo1 (<< 1.1). Debian
# releases libdemo1 1.1-1 with a matching `plugin`, and the channel publishes 1.1-1+local1.
# Expected: `apt-get full-upgrade` installs 1.1-1+local1 and the new `plugin`.
# Seen: the method warns that the patch would remove `plugin`, and apt replaces the patched library by the archive's.
# CONTROL=1 omits the upper bound of the old `plugin`.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
set_up_demo 'libdemo1\nArchitecture: any'
upper_bound=', libdemo1 (<< 1.1)'
! is_control || upper_bound=
build_binary main plugin 1 amd64 "Depends: libdemo1 (>= 1.0)$upper_bound"
sign_suite main
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages plugin
[ "$(read_content libdemo1)" = patched ] || report_setup_error "apt installed libdemo1 $(get_installed_version libdemo1)"
add_changelog_entry sources/demo demo 1.1-1
upload_source main demo
build_binary main plugin 2 amd64 'Depends: libdemo1 (>= 1.1), libdemo1 (<< 1.2)'
sleep 1
sign_suite main
unpack_source archive/pool/main/demo_1.1-1.dsc
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.1-1+local1
publish_patch
upgrade_packages
cat update.log upgrade.log
[ "$(get_installed_version plugin)" = 2 ] || report_failure "plugin is not at version 2"
[ "$(read_content libdemo1)" = patched ] ||
  report_failure "libdemo1 $(get_installed_version libdemo1) lost its patch: $(grep ^W: update.log)"
report_pass "libdemo1 $(get_installed_version libdemo1) keeps its patch"
