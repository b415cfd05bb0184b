#!/bin/bash
# CI: required
# Promise: A5 (`challenge` exits 3 unless `out` is accepted), V10 (a waiver never shows as accepted).
# Trigger: a policy with a waiver, and `challenge` of a disputed package whose local build equals the waived variant.
# Expected: exit 3, because `out` is not accepted.
# Got: "Confirmed ...", exit 0, and no mention of the dispute or the waiver.
# CONTROL=1 uses the default policy.
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 4
for index in $(seq 40); do
  write_synthetic_recipe "unstable-$index" 1 'nondeterminism_probability = 0.5, nondeterminism_kind = "two_valued"' 'skip_serial = true'
done
run_publisher publish "$COLLECTION" --channel stable --wait --timeout 30 >/dev/null 2>&1
for index in $(seq 41); do
  package=unstable-$index
  [ "$(hearth --json why "$package" 2>/dev/null | jq -r .status)" = built_locally ] && break
done
[ "$index" -le 40 ] || fail_setup "no package is disputed"
operator=$(hearth --json why "$package" | jq -r '.outputs[0].operators[0]')
printf '[[waivers]]\nroot_key = "%s"\n' "$(get_root_key "$operator")" >"$WORK/policy.toml"
is_control || init_client --policy "$WORK/policy.toml"
for _ in $(seq 20); do
  output=$(hearth -q challenge "$package" 2>&1) && report_bug "$package is $(hearth --json why "$package" | jq -r .status), and challenge exited 0: $output"
done
report_pass "20 challenges of $package exited with a nonzero status"
