#!/bin/bash
# Promise: A3 (`audit` shows what was logged against the installed packages and their build graphs).
# Trigger: a waiver covers `lib`, but the profile has this machine's build of it. The waived operator's key is revoked.
# Expected: no finding for `lib`: no installed byte and no build input depends on that record.
# Got: "lib passes only with the revoked keys of ...", with the id of an output that was never installed.
# CONTROL=1 revokes no key.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network; publish_local_library; set_waivers "$FIRST_OPERATOR"
run_setup_command install application --build-locally
! hearth list --all | grep waived || fail_setup "a waived variant is installed"
is_control || revoke_waived_key "$FIRST_OPERATOR"
sleep 3
hearth audit
hearth --json audit >"$WORK/audit.json" || fail_setup audit
reported_id=$(jq -r '.advisories[] | select(.package == "lib").output.id' "$WORK/audit.json")
[ -z "$reported_id" ] || report_bug "audit says that lib ${reported_id:0:16} passes only with a revoked key, but the profile has the local build $(get_installed_id lib | cut -c-16)"
report_pass "audit has no finding for lib"
