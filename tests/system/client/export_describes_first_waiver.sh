#!/bin/bash
# Promise: A7, and docs/policy.md ("if no source delivers its variant, an install takes the next").
# Trigger: two waivers, and no source has the first operator's variant, so the install takes the second.
# Expected: the subject of `export lib` is the installed output, which `audit` accepts.
# Got: exit 0 with the digest and the witness of the first operator's variant, and no warning.
# CONTROL=1 keeps the first variant in the source.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network; publish_local_library; use_source_without_first_variant
install_waived_package lib
hearth export lib >"$WORK/statement.json" || fail_setup export
exported_id=$(jq -r '.subject[0].digest.blake3' "$WORK/statement.json")
installed_id=$(get_installed_id lib)
[ "$exported_id" = "$installed_id" ] || report_bug "the profile has lib ${installed_id:0:16}, and export describes ${exported_id:0:16}"
report_pass "export describes the installed output"
