#!/bin/bash
# Promise: D4, and docs/apt.md#versions: a source above the machine's archive is withheld while it would remove an installed binary.
# Trigger: the archive's installed `plugin` requires libdemo1 (<< 1.1). The channel imports 2.0-1 from a suite that the machine lacks.
# Expected: `apt-get full-upgrade` removes nothing and `apt-get update` names `plugin`. Without it, the machine takes 2.0-1.
# CONTROL=1 omits the upper bound.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
bound=' (<< 1.1)'
! is_control || bound=
build_binary main plugin 1 amd64 "Depends: libdemo1$bound"
sign_suite main
add_changelog_entry sources/demo demo 2.0-1
upload_source next demo
sign_suite next
suites+=(next)
publish_without_patch
create_apt_root
update_apt_lists
install_packages plugin {tool,libdemo1}=1.0-1
upgrade_packages
[[ $(get_installed_version plugin) && $(get_installed_version tool) ]] || report_failure "$(grep '^Removing' upgrade.log)"
is_control || grep -q '^W:.*since plugin requires' update.log || report_failure "apt-get update did not name plugin"
apt-get remove -y plugin >remove.log 2>&1 || report_setup_error "cannot remove plugin"
upgrade_packages
[ "$(get_installed_version tool)" = 2.0-1+~r1 ] || report_failure "tool stays at $(get_installed_version tool) without plugin"
report_pass "the later version waited for plugin"
