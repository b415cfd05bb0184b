#!/bin/bash
# CI: required
# Promise: D6.
# Trigger: a machine installs a patch as 1.0-1+local1. The channel drops the source, and the machine loses HOME/apt.
# Expected: it takes Debian's next security update, and keeps a package that its administrator built.
# Seen: the patch's version hides the update.
# CONTROL=1 keeps HOME/apt.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
install_and_drop_patch 1.0-1+local1
build_binary private custom 1+local1 amd64
install_packages ./archive/pool/private/custom_1+local1_amd64.deb
build_binary main custom 1+deb13u1 amd64
is_control || rm -r "$apt_root/hearth/apt" || report_setup_error "HOME/apt is missing"
check_security_update
[ "$(get_installed_version custom)" = 1+local1 ] || report_failure "apt replaced a package that is not from the channel"
report_pass "tool $(get_installed_version tool) has the update"
