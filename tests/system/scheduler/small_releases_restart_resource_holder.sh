#!/bin/bash
# Promises: S4 (a long build finishes), S9 ("Another channel's `resources` cannot stop it").
# Trigger: `staging` publishes one first build of 30 s that declares every CPU. Every 10 s, `stable` publishes one instant package that
#   declares one CPU. Nothing hangs, and no fault occurs.
# Expected: after a preemption the long build is protected, and is installable within 150 s. Got: its runs keep being cancelled.
# CONTROL=1 leaves `resources` out of the instant packages.
# Cause: `JobTable::preempt_resource_holder` in crates/hearth-planner/src/planner/preemption.rs preempts the first build as overdue.
#   `preempt_run` demotes it, so its next attempts on idle slots have no protection.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
write_root_package "$WORK/staging" sleep
write_package "$WORK/staging" large 1 "resources = { cpu_count = $(nproc) }" "command = { root = \"root\", script = \"sleep 30; echo 1 >\$out/file\" }"
hearth -q publish "$WORK/staging" --channel staging >/dev/null || fail_setup "publish"
resources='resources = { cpu_count = 1 }'; is_control && resources=
SECONDS=0
until has_package_status staging large installable || [ "$SECONDS" -ge "${TIMEOUT:-150}" ]; do
  sleep 10
  write_package "$WORK/stable" small "$SECONDS" "$resources" "$DETERMINISTIC_JOB"
  hearth -q publish "$WORK/stable" --channel stable >/dev/null || fail_setup "publish"
done
hearth status large --channel staging
echo "after $SECONDS s, the build of 30 s is $(get_package_status staging large)"
has_package_status staging large installable
