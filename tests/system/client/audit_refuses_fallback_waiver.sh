#!/bin/bash
# Promise: A3, and docs/policy.md ("if no source delivers its variant, an install takes the next").
# Trigger: two waivers, and no source has the first operator's variant, so the install takes the second.
# Expected: `audit` under the same policy exits 0, as with 4ae497b.
# Got: exit 3, "a waived variant that the policy does not select". `upgrade` keeps that variant, so the finding stays.
# CONTROL=1 keeps the first variant in the source.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network; publish_local_library; use_source_without_first_variant
install_waived_package lib
run_setup_command upgrade
output=$(hearth audit 2>&1) || report_bug "after a successful install and upgrade, audit exited $?: $(grep -m1 -E 'variant|error' <<<"$output")"
report_pass "audit exited 0"
