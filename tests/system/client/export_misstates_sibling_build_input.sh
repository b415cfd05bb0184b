#!/bin/bash
# Promise: A7.
# Trigger: the accepted `tool` has the runtime dependency `lib`, which is accepted, and the build dependency `lib:dev`, which is waived.
# The profile then gets a local build of `lib:dev` for `application`.
# Expected: the provenance of the unchanged `tool`, which operators built, is the same before and after.
# Got: it states that the input `lib:dev` was `built_locally`, and omits it from `waivedPackages`.
# CONTROL=1 makes `lib` a build dependency too.
# shellcheck disable=SC1091,SC2016
. "$(dirname "$0")/../lib/client_waivers.sh"
describe_inputs() {
  hearth export tool | jq -ce '.predicate.buildDefinition |
    [.internalParameters.waivedPackages, (.resolvedDependencies[] | select(.name == "lib:dev").annotations.status)]'
}
start_network
write_root_package date
write_command_recipe lib 1 'mkdir $out/include; date +%s%N >$out/include/abi; echo data >$out/data' \
  'skip_serial = true' 'outputs = { dev = ["include"] }'
use_isolated_profile lib
dependencies=('runtime_dependencies = ["lib"]' 'build_dependencies = ["lib:dev"]')
is_control && dependencies=('build_dependencies = ["lib", "lib:dev"]')
write_command_recipe tool 1 'cp /pkg/lib/data $out/copy' "${dependencies[@]}"
write_abi_checking_recipe lib:dev
publish_collection stable; sleep 5; set_waivers operator-{0..4}
run_setup_command install tool
old_inputs=$(describe_inputs) || fail_setup export
run_setup_command install application --build-locally
new_inputs=$(describe_inputs) || fail_setup export
[ "$new_inputs" = "$old_inputs" ] || report_bug "the inputs of the unchanged tool changed from $old_inputs to $new_inputs"
report_pass "the inputs of tool remain $new_inputs"
