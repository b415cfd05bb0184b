#!/bin/bash
# Promise: C2, V10, and docs/developers.md#profiles (packages are installed independently of each other).
# Trigger: a waiver covers `lib`, which does not reproduce. The local `application` and the accepted `plugin` need it at run
#   time. They are installed one after the other, with consent, in both orders.
# Expected: `install plugin` after `application` succeeds, as with 4ae497b: the profile already has a permitted build of lib.
# Got: exit 3 in both orders, "other packages of the profile use another variant of lib".
# CONTROL=1 uses no waiver.
# shellcheck disable=SC1091,SC2016
. "$(dirname "$0")/../lib/client_variants.sh"
start_network
write_root_package date
write_command_recipe lib 1 'mkdir $out/include; date +%s%N >$out/include/abi' 'skip_serial = true'; use_isolated_profile lib
write_abi_checking_recipe lib
write_source_file plugin/data text; write_import_recipe plugin 1 'runtime_dependencies = ["lib"]'
run_publisher operator --root-key "$NET/keys/operator-0.key" subscribe stable >/dev/null || fail_setup subscribe
publish_collection stable; sleep 5
printf '[[waivers]]\nroot_key = "%s"\n' "$(get_root_key operator-0)" >"$WORK/policy.toml"
is_control || init_client --policy "$WORK/policy.toml"
run_setup_command install plugin --build-locally --profile reversed
hearth -q install application --build-locally --profile reversed; reversed_status=$?
run_setup_command install application --build-locally
hearth -q install plugin --build-locally || report_bug "install plugin after application exited $?; the reverse order exited $reversed_status"
report_pass "install plugin after application exited 0; the reverse order exited $reversed_status"
