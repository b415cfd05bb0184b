#!/bin/bash
# Promises: B4, S2 ("No scheduled action is given up, even if superseded").
# Trigger: a reproducible package is built while the roster has two active operators, so it is `inconclusive`. A release
#   supersedes it, curators admit three more operators, and a later release reverts to the first version.
# Expected: a new operator builds it, and it is installable within 45 s.
# Got: it stays `inconclusive` ("every operator has answered") with 2 agreeing votes of 5 operators, and blocks its dependent.
# CONTROL=1 leaves out the superseding release.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
publish_version() {
  write_package "$WORK/collection" library "$1" "$DETERMINISTIC_JOB"
  write_package "$WORK/collection" application 1 'runtime_dependencies = ["library"]' "$DETERMINISTIC_JOB"
  hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish of version $1"
}
has_two_votes() { [ "$(hearth --json status library --channel staging | jq '[.package.outputs[].operators[]] | length')" = 2 ]; }
set_active_operator_count 2
publish_version 1; wait_until 30 has_two_votes || fail_setup "version 1 has no two votes"
is_control || publish_version 2
set_active_operator_count 5
wait_until 30 has_package_status staging application installable || fail_setup "the live release was not built after the admission"
publish_version 1
wait_until 45 has_package_status staging application installable; exit_status=$?
hearth status library --channel staging; hearth install library --channel staging 2>&1 | head -5
echo "with 5 active operators, library 1 is $(get_package_status staging library) and its dependent is $(get_package_status staging application)"
exit $exit_status
