#!/bin/bash
# CI: required
# Promise: D6 (apt sees a higher version exactly when the content changes).
# Trigger: a machine installs 1.0-1+local1. The channel drops the source, the machine loses HOME/apt, and the source returns with a
# corrected patch that has no changelog entry.
# Expected: apt installs the correction.
# Seen: it is offered as 1.0-1+~r4, below the installed version.
# CONTROL=1 keeps HOME/apt.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
install_and_drop_patch 1.0-1+local1
is_control || rm -r "$apt_root/hearth/apt" || report_setup_error "HOME/apt is missing"
unpack_source archive/pool/main/demo_1.0-1.dsc
echo corrected >b/files/tool/content
publish_patch
upgrade_packages
[ "$(read_content tool)" = corrected ] || report_failure "tool $(get_installed_version tool) hides the channel's $(get_offered_version tool)"
report_pass "tool $(get_installed_version tool) has the correction"
