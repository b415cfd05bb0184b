#!/bin/bash
# Promise: A7, and `export --help` ("For an output that is built locally, it describes the profile's copy").
# Trigger: a waiver covers `lib`, but a local dependent makes the profile use this machine's build.
# Expected: the subject of `export lib` is the installed output, as with 4ae497b.
# Got: exit 0 with the digest and the witness of an operator's variant that is not installed, and no warning.
# CONTROL=1 uses no waiver.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network; publish_local_library
is_control || set_waivers "$FIRST_OPERATOR"
run_setup_command install lib application --build-locally
hearth list --all
hearth export application | jq -c '.predicate.buildDefinition | .internalParameters.waivedPackages, [.resolvedDependencies[] | [.name, .annotations.status]]'
hearth export lib >"$WORK/statement.json" || fail_setup export
read -r exported_id status < <(jq -r '.subject[0] | "\(.digest.blake3) \(.annotations.status)"' "$WORK/statement.json")
installed_id=$(get_installed_id lib)
[ "$exported_id" = "$installed_id" ] || report_bug "the profile has lib ${installed_id:0:16}, and export describes the $status ${exported_id:0:16}"
report_pass "export describes the installed output"
