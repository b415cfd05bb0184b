#!/bin/bash
# Promises: B4 ("never hinges on one builder"), B7, S5.
# Trigger: one of five operators polls with one key, offers 64 slots, and keeps listing 64 runs that are cancelled.
# Expected: its queued runs move to the four idle, honest operators, and 30 instant packages are built within 90 s.
# Got: the dispatcher counts the slots as busy and the planner as idle. A queued run has no timeout, so actions that
#   selected this operator stay one vote short.
# CONTROL=1 makes it ignore its assignments instead.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 5
behavior=keep-cancelled-runs; is_control && behavior=ignore-assignments
start_mock_builder 4 $behavior; sleep 4
assert_instant_packages_are_built 30 "${TIMEOUT:-90}"
