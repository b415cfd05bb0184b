#!/bin/bash
# Promise: C7 (a local build must reproduce the accepted outputs that are installed with it), C5.
# Trigger: this machine does not reproduce the accepted lib:out. The user installs `application`, which needs the local lib:dev,
#   and then `lib`. An unrelated release follows.
# Expected: either the second install is refused, or `upgrade` of the unchanged packages succeeds.
# Got: both installs exit 0, and each later `upgrade` fails, also with consent.
# CONTROL=1 lets this machine reproduce lib:out.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network
write_divergent_library; write_abi_checking_recipe lib:dev
publish_collection stable; wait_until_divergence
run_setup_command install application --build-locally
hearth install lib --build-locally || report_pass "install lib exited $?"
write_synthetic_recipe unrelated 1; publish_collection stable
output=$(hearth upgrade --build-locally 2>&1); upgrade_status=$?; echo "$output"
[ $upgrade_status = 0 ] || report_bug "both installs exited 0, and upgrade of the unchanged packages exited $upgrade_status: $(grep -m1 reproduce <<<"$output")"
report_pass "upgrade exited 0"
