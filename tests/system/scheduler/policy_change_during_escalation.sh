#!/bin/bash
# Promises: B4, S2, S8.
# Trigger: curators raise the target policy's `min_operators` from 3 to 4 while a disputed action is built at the serial
#   level. Four of seven operators had voted at the base level, so the action needs one more base vote. All seven are online.
# Expected: a fifth operator builds the base level, and the package gets a result within 100 s.
# Got: the planner closes the serial job and opens no base job. The package stays `building` with every slot idle, and the
#   status gives a false reason.
# CONTROL=1 leaves the policy unchanged.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 7
has_four_operators() { [ "$(get_scheduler_status 0 | jq .online_operator_count)" = 4 ]; }
is_escalated() { hearth status random --channel staging | grep -q 'escalated to the serial'; }
for index in 4 5 6; do stop_node builder $index; done
wait_until 20 has_four_operators || fail_setup "builders 4 to 6 are still online"
write_root_package "$WORK/collection" sleep head
write_package "$WORK/collection" random 1 'command = { root = "root", script = "sleep $((JOBS == 1 ? 8 : 32)); /src/rdrand >$out/file", sources.rdrand.path = "sources/rdrand" }'
write_random_program "$WORK/collection"
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
wait_until 150 is_escalated || fail_setup "the action was not escalated"
if ! is_control; then
  hearth network show | sed 's/^min_operators = 3/min_operators = 4/' >"$WORK/charter.toml"
  hearth -q network propose "$WORK/charter.toml" --output "$WORK/proposal.json" >/dev/null || fail_setup "network propose"
  submit_proposal
fi
for index in 4 5 6; do start_node builder $index; done
SECONDS=0; hearth -q status --channel staging --wait --timeout 100; exit_status=$? duration=$SECONDS
hearth status random --channel staging; get_scheduler_status 0; echo
echo "status --wait: exit status $exit_status after $duration s; the package is $(get_package_status staging random)"
[ "$exit_status" = 0 ] || exit 1
