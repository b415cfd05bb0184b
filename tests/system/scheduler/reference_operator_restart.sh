#!/bin/bash
# Promise: S12 ("the reference operator builds both levels of each dispute").
# Trigger: the reference operator's builder is down for a few seconds, during which a dispute is decided.
# Expected: it builds the package within 60 s of its return, so that a policy with a waiver for it installs the package.
# Got: it never builds it, and the install asks for a local build.
# CONTROL=1 keeps the builder running.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators "${OPERATOR_COUNT:-6}"
name=$(get_operator_field 5 name)
has_five_operators() { [ "$(get_scheduler_status 0 | jq .online_operator_count)" = 5 ]; }
has_reference_vote() { hearth --json status random --channel staging | jq -e --arg name "$name" 'any(.package.outputs[].operators[]; . == $name)' >/dev/null; }
write_package "$WORK/collection" random 1 "$UNIQUE_JOB"
is_control || { stop_node builder 5; wait_until 20 has_five_operators || fail_setup "builder 5 is still online"; }
hearth -q publish "$WORK/collection" --channel staging --reference-operator "$name" --wait --timeout 60 || fail_setup "the dispute was not decided"
is_control || start_node builder 5
wait_until 60 has_reference_vote; exit_status=$?
printf 'version = 1\nbase = "default"\n[[waivers]]\nroot_key = "%s"\n' "$(get_operator_field 5 root_key)" >"$WORK/policy.toml"
sleep 2; hearth install random --channel staging --policy "$WORK/policy.toml" </dev/null; install_status=$?
get_scheduler_status 0; echo
echo "reference operator $name has built the package: $([ $exit_status = 0 ] && echo yes || echo no); install with its waiver: exit status $install_status"
exit $exit_status
