#!/bin/bash
# Promise: V11 (`Unchanged` is a confirmed answer), and the report's `is_changed` ("its output or its runtime closure differs").
# Trigger: a locally built package is installed, a waiver is added, and `upgrade` moves to a release with the same recipe.
#   Then the reverse: the waived variant is installed, and the waiver is removed. That upgrade must replace the bytes.
# Expected: each report says that the package changed if and only if its bytes did.
# Got: "Unchanged" and `is_changed: false`, although one variant was replaced by another.
# CONTROL=1 changes no policy between an install and its upgrade.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe unstable 1 "$UNIQUE_OUTPUT"; publish_collection stable
get_output_id() { hearth --json list | jq -r '.[0].output.id[:16]'; }
# Publishes version $1 of another package, and upgrades with the further arguments.
check_upgrade() {
  old_id=$(get_output_id)
  write_synthetic_recipe other "$1"; publish_collection stable; sleep 3
  is_changed=$(hearth --json upgrade "${@:2}" | jq '.packages[0].is_changed')
  local expected=true; [ "$(get_output_id)" != "$old_id" ] || expected=false
  [ "$is_changed" = $expected ] || report_bug "upgrade reported is_changed = $is_changed, and the output went from $old_id to $(get_output_id)"
}
run_setup_command install unstable --build-locally
operator=$(hearth --json why unstable | jq -r '.outputs[0].operators[0]')
printf '[[waivers]]\nroot_key = "%s"\n' "$(get_root_key "$operator")" >"$WORK/policy.toml"
is_control || init_client --policy "$WORK/policy.toml"
check_upgrade 1
run_setup_command remove unstable
init_client --policy "$WORK/policy.toml"
install_waived_package unstable
is_control || init_client --policy default
check_upgrade 2 --build-locally
is_control || [ "$is_changed" = true ] || fail_setup "the second upgrade replaced no variant"
report_pass "is_changed matches the bytes in both directions"
