#!/bin/bash
# Promises: S9 ("Another channel's `resources` cannot stop it"), S3, S4, B6.
# Trigger: one package on `staging` declares `resources.cpu_count` equal to a builder's CPU count, and its build hangs.
#   `stable` then publishes one instant package with `resources.cpu_count = 1`. Every builder has 3 of 4 slots idle.
# Expected: the overdue runs are preempted, and the stable release is built within 90 s.
# Got: its runs wait inside each builder for the CPUs of the hung run, which the planner never preempts (limit: 12 h).
# CONTROL=1 leaves `resources` out of the hung recipe.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators "${OPERATOR_COUNT:-5}"
write_root_package "$WORK/staging" sleep
resources="resources = { cpu_count = $(nproc) }"; is_control && resources=
write_package "$WORK/staging" large 1 "$resources" 'command = { root = "root", script = "echo 1 >$out/file" }'
hearth -q publish "$WORK/staging" --channel staging --wait --strict --timeout 60 >/dev/null || fail_setup "version 1 of large was not built"
write_package "$WORK/staging" large 2 "$resources" 'command = { root = "root", script = "sleep 100000" }'
hearth -q publish "$WORK/staging" --channel staging >/dev/null || fail_setup "publish"
sleep 20
write_package "$WORK/stable" fix 1 'resources = { cpu_count = 1 }' "$DETERMINISTIC_JOB"
SECONDS=0; hearth -q publish "$WORK/stable" --channel stable --wait --timeout "${TIMEOUT:-90}"; exit_status=$? duration=$SECONDS
hearth status --channel staging; hearth status --channel stable; get_scheduler_status 0; echo
echo "publish --wait of one instant package on stable: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] || exit 1
