#!/bin/bash
# Promises: B4, S4, O10 (CHANGELOG.md: schedulers are upgraded before builders).
# Trigger: builders of 4ae497b poll a new scheduler. Version 1 of a package declares every CPU and hangs. Version 2 corrects it.
# Expected: the superseded runs end, and version 2 is built within 90 s. Got: it waits for their CPUs until their time limit.
# CONTROL=1 uses new builders.
# Cause: `Job::suspend_runs` in crates/hearth-planner/src/planner/preemption.rs no longer cancels such runs, and
#   `preempt_resource_holder` needs the phase `WaitingForResources`, which an old builder never reports.
# Needs: two CPUs
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
[ -x "${HEARTH_4AE497B:-}" ] || fail_setup "HEARTH_4AE497B is not set"
start_network --operators 3
mkdir "$WORK/bin"; cp "$HEARTH_4AE497B" "$WORK/bin/hearth"
is_control || for index in 0 1 2; do stop_node builder $index; PATH=$WORK/bin:$PATH start_node builder $index; done
resources="resources = { cpu_count = $(nproc) }"
publish_version() {
  write_package "$WORK/staging" large "$1" "$resources" "synthetic = { cpu_ms = $2, output_bytes = 10$1 }"
  hearth -q publish "$WORK/staging" --channel staging "${@:3}"
}
publish_version 0 0 --wait --strict --timeout 30 || fail_setup "version 0 was not built: $(tail -3 "$NET/nodes/builder-0/node.log")"
publish_version 1 3000000 || fail_setup "publish"
sleep 8
SECONDS=0; publish_version 2 0 --wait --timeout 90; exit_status=$? duration=$SECONDS
hearth status large --channel staging
echo "publish --wait of the instant version 2: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ]
