#!/bin/bash
# Promise: V10 and docs/policy.md (one operator's variants are taken for a whole runtime closure, so that they fit together),
#   C6, docs/threat-model.md ("mixes two builds of one library: an action id covers the content of every dependency").
# Trigger: a waiver covers `lib`, which does not reproduce, and `application`, which embeds a part of it. All operators are honest.
# Expected: `application` is installed with the lib that it was built against, or the install refuses.
# Got: exit 0. The operator built `application` against a second, unpublished run of lib, so the installed pair does not work.
# CONTROL=1 builds both locally.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_root_package date
write_command_recipe lib 1 'mkdir $out/include; date +%s%N >$out/include/abi' 'skip_serial = true'; use_isolated_profile lib
write_abi_checking_recipe lib
run_publisher operator --root-key "$NET/keys/operator-0.key" subscribe stable >/dev/null || fail_setup subscribe
publish_collection stable; sleep 5
printf '[[waivers]]\nroot_key = "%s"\n' "$(get_root_key operator-0)" >"$WORK/policy.toml"
is_control || init_client --policy "$WORK/policy.toml"
hearth -q install application --build-locally; install_status=$?
[ $install_status != 3 ] || report_pass "the install refused"
[ $install_status = 0 ] || fail_setup "install exited $install_status"
output=$(hearth run application) || report_bug "install exited 0, but application was $output"
report_pass "$output"
