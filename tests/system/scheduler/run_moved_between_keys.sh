#!/bin/bash
# Promises: B4 ("never hinges on one builder"), B7 ("run many keys"), S5 (a run is overdue at 4 times its duration plus 2 s).
# Trigger: one of ten operators takes assignments, and then lists each run alternately on two of its keys.
# Expected: the runs become overdue, and the nine idle, honest operators build 100 instant packages within 90 s.
# Got: each change of key restarts the run's clock, so it is never overdue and no other operator is asked.
# CONTROL=1 makes it only drop its assignments.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 10
behavior=move-runs; is_control && behavior=drop-assignments
start_mock_builder 9 $behavior; sleep 4
assert_instant_packages_are_built 100 "${TIMEOUT:-90}"
