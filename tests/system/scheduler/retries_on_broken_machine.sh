#!/bin/bash
# Promises: B4 ("its acceptance never hinges on one builder"), X7 (such a run "is reassigned"), S13.
# Trigger: three operators with two machines each. The scratch disk of one of the six machines is full.
# Expected: the operator's other, idle machine takes the failed runs, and 5 instant packages are built within 90 s.
# Got: the dispatcher gives every retry to the same broken machine. The packages are `unbuildable`.
# CONTROL=1 kills that builder instead.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
for index in 0 1 2; do add_builder $index $((index + 3)); start_node builder $((index + 3)); done
wait_until 20 has_scheduler_field 0 online_machine_count 6 || fail_setup "expected 6 online machines"
# The broken machine is the one of operator 0 that the dispatcher prefers.
write_package "$WORK/probe" probe 1 "$DETERMINISTIC_JOB"
hearth -q publish "$WORK/probe" --channel staging --wait --timeout 60 >/dev/null || fail_setup "probe was not built"
broken_index=0 healthy_index=3; grep -q 'package.*probe' "$NET/nodes/builder-0/node.log" || broken_index=3 healthy_index=0
scratch_directory=$NET/nodes/builder-$broken_index/data/scratch
if is_control; then stop_node builder $broken_index; else
  mount -t tmpfs -o size=64k tmpfs "$scratch_directory" || fail_setup "mount"
  trap 'umount -l "$scratch_directory"; clean_up' EXIT
  cat /dev/zero >"$scratch_directory/filler" 2>/dev/null
fi
dependencies=
for index in 1 2 3 4 5; do
  write_package "$WORK/collection" "package-$index" 1 "runtime_dependencies = [$dependencies]" "$DETERMINISTIC_JOB"
  dependencies="\"package-$index\""
done
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout 90; exit_status=$? duration=$SECONDS
hearth status --channel staging
echo "runs of operator 0: $(grep -c 'abandoned a run' "$NET/nodes/builder-$broken_index/node.log") on the broken machine," \
  "$(grep -c 'finished a run.*package-' "$NET/nodes/builder-$healthy_index/node.log") on the healthy one; publish --wait: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] || exit 1
