#!/bin/bash
# CI: required
# Promise: A3 (`changed`: "the policy now refuses the package, or resolves it to another closure"), V10, B11.
# Trigger: a package is installed under a waiver, and the user then deletes the waiver from the policy file.
# Expected: `audit` exits 3, because the policy no longer permits the installed bytes, which depend on one operator.
# Got: "no dissent and no revoked key", exit 0.
# CONTROL=1 keeps the waiver, and expects exit 0.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe unstable 1 "$UNIQUE_OUTPUT"
publish_collection stable
operator=$(hearth --json why unstable | jq -r '.outputs[0].operators[0]')
printf 'base = "default"\n[[waivers]]\nroot_key = "%s"\n' "$(get_root_key "$operator")" >"$WORK/policy.toml"
init_client --policy "$WORK/policy.toml"
install_waived_package unstable
is_control || echo 'base = "default"' >"$WORK/policy.toml"
hearth -q install unstable --profile fresh; install_status=$?
hearth audit; audit_status=$?
is_control && expected_status=0 || expected_status=3
[ $install_status = $expected_status ] || fail_setup "a fresh install exited $install_status"
[ $audit_status = $expected_status ] || report_bug "the policy refuses the package (install: exit $install_status), but audit of the installed variant exited $audit_status"
report_pass "audit exited $audit_status"
