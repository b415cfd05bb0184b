#!/bin/bash
# Promise: A7.
# Trigger: the waived `tool` has the build dependency `lib`. The profile then gets a local build of `lib` for `application`.
# Expected: the provenance of the unchanged `tool`, which an operator built, is the same before and after, as with 4ae497b.
# Got: it states that the input `lib` was `built_locally`, and omits it from `waivedPackages`.
# CONTROL=1 installs `application` in another profile.
# shellcheck disable=SC1091,SC2016
. "$(dirname "$0")/../lib/client_waivers.sh"
describe_inputs() {
  hearth export tool | jq -ce '.predicate.buildDefinition |
    [.internalParameters.waivedPackages, (.resolvedDependencies[] | select(.name == "lib").annotations.status)]'
}
start_network
write_command_recipe tool 1 'cp /pkg/lib/include/abi $out/abi' 'build_dependencies = ["lib"]'
publish_local_library; set_waivers operator-{0..4}
install_waived_package tool
old_id=$(get_installed_id tool)
old_inputs=$(describe_inputs) || fail_setup export
profile=default; is_control && profile=other
run_setup_command install application --build-locally --profile $profile
[ "$(get_installed_id tool)" = "$old_id" ] || fail_setup "tool changed"
new_inputs=$(describe_inputs) || fail_setup export
[ "$new_inputs" = "$old_inputs" ] || report_bug "the inputs of the unchanged tool changed from $old_inputs to $new_inputs"
report_pass "the provenance of tool is unchanged"
