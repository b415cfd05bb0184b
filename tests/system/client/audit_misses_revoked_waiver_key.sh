#!/bin/bash
# Promise: A3, and docs/auditing.md ("revoked keys: a voucher's key was revoked after it vouched").
# Trigger: a waived variant is installed, and the one builder key that signed it is then revoked.
# Expected: `audit` reports the revoked key.
# Got: "Audited 1 action: no dissent and no revoked key".
# CONTROL=1 makes the package reproducible, so that it is accepted and not waived.
. "$(dirname "$0")/../lib/client.sh"
start_network
if is_control; then write_synthetic_recipe unstable 1; else write_synthetic_recipe unstable 1 "$UNIQUE_OUTPUT"; fi
publish_collection stable
operator=$(hearth --json why unstable | jq -r '.outputs[0].operators[0]')
printf '[[waivers]]\nroot_key = "%s"\n' "$(get_root_key "$operator")" >"$WORK/policy.toml"
init_client --policy "$WORK/policy.toml"
if is_control; then run_setup_command install unstable; else install_waived_package unstable; fi
builder_key=$(hearth export unstable | jq -r ".predicate.runDetails.byproducts[] | select(.name == \"witness/$operator\").annotations.key")
run_publisher operator --root-key "$NET/keys/$operator.key" revoke "$builder_key" || fail_setup revoke
sleep 6
hearth audit
hearth --json audit >"$WORK/audit.json"; audit_status=$?
if [ $audit_status = 0 ] && ! grep -q "$operator" "$WORK/audit.json"; then
  report_bug "the only key that signed the installed bytes is revoked, and audit reports no finding"
fi
report_pass "audit names $operator, or exits with a nonzero status ($audit_status)"
