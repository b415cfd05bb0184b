#!/bin/bash
# Promise: D6, "Exact dependencies hold".
# Trigger: a machine has installed the channel's libdemo1 1.0-1+local1. It runs `apt-get install application`, which only the archive
# has, and which requires libdemo1 (= 1.0-1).
# Expected: both are installed, as they are if `application` was installed before the patch.
# Seen: apt exits 100 with "unmet dependencies".
# Cause: the patched build does not provide 1.0-1, and apt does not downgrade an installed library unless the command names it.
# CONTROL=1 publishes the patch without a changelog entry.
# CI: required
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'libdemo1\nArchitecture: any'
build_binary main application 1.0-1 amd64 'Depends: libdemo1 (= 1.0-1)'
sign_suite main
echo patched >b/files/libdemo1/content
is_control || add_changelog_entry b demo 1.0-1+local1
publish_patch
create_apt_root
update_apt_lists
install_packages libdemo1
[ "$(read_content libdemo1)" = patched ] || report_setup_error "apt did not install the patch"
upgrade_packages
apt-get install -y application >install.log 2>&1
exit_status=$?
[[ $exit_status = 0 && $(get_installed_version application) && $(get_installed_version libdemo1) ]] ||
  report_failure "apt-get install exited $exit_status with libdemo1 $(get_installed_version libdemo1):$(grep -m1 Depends: install.log)"
report_pass "application is installed with libdemo1 $(get_installed_version libdemo1)"
