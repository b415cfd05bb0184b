#!/bin/bash
# Promise: C5 (`upgrade` moves what it can), V10.
# Trigger: packages of two channels share the waived `lib`, and the user replaces the waiver's operator by another.
# Expected: `upgrade` installs the other operator's variant.
# Got: each `upgrade` exits 3 and keeps the variant that the policy no longer permits.
# CONTROL=1 installs both packages from one channel.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network; publish_local_library; publish_collection staging; sleep 2
set_waivers "$FIRST_OPERATOR"
install_waived_package plugin
channel=staging; is_control && channel=stable
run_setup_command install extension --channel $channel
old_id=$(get_installed_id lib)
set_waivers "$SECOND_OPERATOR"
hearth -q upgrade
hearth upgrade --build-locally; upgrade_status=$?
hearth audit; audit_status=$?
[ "$(get_installed_id lib)" != "$old_id" ] || report_bug "the second upgrade exited $upgrade_status and kept the variant of $FIRST_OPERATOR; audit exited $audit_status"
report_pass "upgrade replaced the variant"
