#!/bin/bash
# CI: required
# Promise: A7.
# Trigger: under a waiver, this machine builds `program` and its build-only dependency `generator`, which does not reproduce.
# Expected: `export program` calls that input `built_locally`, since the build used no operator's variant.
# Got: it is `waived`, and in `waivedPackages`.
# CONTROL=1 makes `generator` a runtime dependency.
# shellcheck disable=SC1091,SC2016
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network
write_command_recipe generator 1 'date +%s%N >$out/time' 'skip_serial = true'; use_isolated_profile generator
dependencies=('runtime_dependencies = ["lib"]' 'build_dependencies = ["generator"]')
is_control && dependencies=('runtime_dependencies = ["lib", "generator"]')
write_command_recipe program 1 'cp /pkg/generator/time $out/generator-time' "${dependencies[@]}"
publish_local_library; set_waivers operator-{0..4}
install_time=$(date +%s%N)
run_setup_command install program --build-locally
generator_time=$(find "$HEARTH_HOME" -type f -name generator-time -exec cat {} \; -quit)
[ "$generator_time" -gt "$install_time" ] || fail_setup "program was not built with a local generator"
hearth export program >"$WORK/statement.json" || fail_setup export
status=$(jq -r '.predicate.buildDefinition.resolvedDependencies[] | select(.name == "generator").annotations.status' "$WORK/statement.json")
jq -c '.predicate.buildDefinition.internalParameters.waivedPackages' "$WORK/statement.json"
[ "$status" = built_locally ] || report_bug "this machine built the input generator, but export calls it $status"
report_pass "generator is built_locally"
