#!/bin/bash
# Promises: S9 ("Another channel's `resources` cannot stop it"), S4 (a long build finishes).
# Trigger: `staging` has two long builds that each declare every CPU and 64 MiB, so on each machine one waits for the CPUs of the other.
#   `stable` publishes a first build of 30 s that declares only 64 MiB. Memory and slots are plentiful.
# Expected: it is installable after about 30 s. Got: its runs are cancelled repeatedly, although that frees no CPU.
# CONTROL=1 leaves the memory out of the `staging` recipes.
# Cause: `JobTable::preempt_resource_holder` in crates/hearth-planner/src/planner/preemption.rs takes any run that declares the same kind
#   of resource as a victim, whether or not the waiter lacks that resource or could start afterwards.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
write_root_package "$WORK/staging" sleep; write_root_package "$WORK/stable" sleep
memory=', memory = "64 MiB"'; is_control && memory=
for name in first second; do
  write_package "$WORK/staging" "$name" 1 "resources = { cpu_count = $(nproc)$memory }" 'command = { root = "root", script = "sleep 3600" }'
done
hearth -q publish "$WORK/staging" --channel staging >/dev/null || fail_setup "publish"
sleep 5
write_package "$WORK/stable" program 1 'resources = { memory = "64 MiB" }' "command = { root = \"root\", script = \"sleep 30; echo 1 >\$out/file\" }"
SECONDS=0; hearth -q publish "$WORK/stable" --channel stable --wait --timeout "${TIMEOUT:-150}"; exit_status=$? duration=$SECONDS
hearth status program --channel stable; get_scheduler_status 0; echo
echo "publish --wait of a build of 30 s on stable: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] && [ "$duration" -lt 60 ]
