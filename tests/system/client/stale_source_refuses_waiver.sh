#!/bin/bash
# Promise: V11 (a refusal needs a fresh confirmation), B3 (queries catch up within 30 s).
# Trigger: the first source was copied after a package became local, and before the waived operator's record was logged.
#   The log and the mirrors are healthy.
# Expected: the client asks the mirrors, and installs the waived variant.
# Got: exit 3, "needs your consent", with no warning and for as long as that source is configured.
# CONTROL=1 does not use the copy.
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 10 --slots 1
write_synthetic_recipe unstable 1 "$UNIQUE_OUTPUT" 'skip_serial = true'; publish_collection stable
list_operators() { run_publisher --json why unstable --channel stable | jq -r '.outputs[].operators[]'; }
sleep 2; copy_mirror "$WORK/mirror-copy"
operator=$(seq -f 'operator-%g' 0 9 | grep -vxFf <(list_operators) | head -1)
run_publisher operator --root-key "$NET/keys/$operator.key" subscribe stable >/dev/null || fail_setup subscribe
for _ in $(seq 30); do list_operators | grep -qx "$operator" && break; sleep 1; done
list_operators | grep -qx "$operator" || fail_setup "$operator did not build the package"
sleep 35
printf '[[waivers]]\nroot_key = "%s"\n' "$(get_root_key "$operator")" >"$WORK/policy.toml"
init_client --policy "$WORK/policy.toml"
is_control || init_client --source "$WORK/mirror-copy"
hearth -q install unstable || report_bug "35 s after the waived operator's record was logged, install exited $?"
report_pass "the waived variant is installed"
