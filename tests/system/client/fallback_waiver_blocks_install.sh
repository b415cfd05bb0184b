#!/bin/bash
# Promise: C2, and docs/policy.md ("if no source delivers its variant, an install takes the next").
# Trigger: two waivers, and no source has the first operator's variant of `lib`. Two dependents are installed one after the other.
# Expected: both use the second operator's variant.
# Got: the second install exits 3, "other packages of the profile use another variant of lib".
# CONTROL=1 keeps the first variant in the source.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network; publish_local_library; use_source_without_first_variant
install_waived_package plugin
output=$(hearth install extension 2>&1) || report_bug "install extension exited $?: $(grep -m1 error <<<"$output")"
report_pass "both dependents are installed"
