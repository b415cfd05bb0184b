#!/bin/bash
# Promise: B3 (no later query contradicts an acceptance), V6 (`accepted` and `built_locally` are final).
# Trigger: a policy has only a named rule, and a package is accepted after a `serial` round. The curators then raise the
#   network's `max_colluding_fraction`. Every source is honest, and the policy file does not change.
# Expected: the package stays accepted under that policy, also on a machine that does not remember it.
# Got: `below_policy`, and a committed hearth.lock no longer syncs on a new machine.
# CONTROL=1 leaves the target policy as it is.
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 16 --slots 1
# With 6 of 16 builders online, the dispute proof has a small share of the roster, as it does on a large network.
kill $(list_node_pids builder | tail -n +7)
run_publisher operator --root-key "$NET/keys/operator-0.key" subscribe stable >/dev/null || fail_setup subscribe
write_synthetic_recipe racy 1 "$UNIQUE_OUTPUT"', nondeterminism_cause = "scheduling"'
publish_collection stable
printf 'base = "none"\n[[rules]]\nname = "own"\nthreshold = 1\nroot_keys = ["%s"]\n' "$(get_root_key operator-0)" >"$WORK/policy.toml"
init_client --policy "$WORK/policy.toml"
get_status() { hearth --json why racy | jq -r .status; }
for _ in $(seq 30); do [ "$(get_status)" = accepted ] && break; sleep 1; done
[ "$(get_status)" = accepted ] || fail_setup "racy is $(get_status)"
mkdir "$WORK/project"; cd "$WORK/project"; echo 'packages = ["racy"]' >hearth.toml
run_setup_command sync
if ! is_control; then
  run_publisher network show | sed 's/^max_colluding_fraction = .*/max_colluding_fraction = 0.4/' >"$WORK/charter.toml"
  { run_publisher network propose "$WORK/charter.toml" --output "$WORK/proposal.json" &&
    run_publisher proposal sign "$WORK/proposal.json" --key "$NET/keys/curator.key" &&
    run_publisher proposal submit "$WORK/proposal.json"; } >/dev/null || fail_setup amendment
fi
sleep 35
export HEARTH_HOME=$WORK/second-home; init_client --policy "$WORK/policy.toml"
hearth sync --locked; sync_status=$?
[ "$(get_status)" = accepted ] || report_bug "under the same policy file, racy was accepted and is now $(get_status); sync --locked exited $sync_status"
report_pass "racy is still accepted"
