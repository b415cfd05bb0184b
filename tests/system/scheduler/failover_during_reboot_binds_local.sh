#!/bin/bash
# Promises: B4, S8 (a disputed output is rebuilt under `serial`, and only "failing that" bound as `Local`).
# Trigger: a package reproduces only under `serial`, where it exceeds the time limit of builders 0 to 2. Operator 2 has a second,
#   capable machine, which is offline for 90 s. The scheduler restarts meanwhile.
# Expected: the serial level waits for that machine, and the package is installable.
# Got: the new planner abandons the level, and the package is permanently `Local`.
# CONTROL=1 leaves out the restart.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 5
add_builder 2 5; start_node builder 5
for index in 0 1 2; do
  stop_node builder $index
  printf '[limits]\nmemory_bytes = 1073741824\ntimeout_seconds = 4\n' >>"$NET/nodes/builder-$index/config.toml"
  start_node builder $index
done
wait_until 20 has_scheduler_field 0 online_machine_count 6 || fail_setup "expected 6 online machines"
stop_node builder 5
is_control || { stop_node scheduler 0; start_node scheduler 0; }
write_root_package "$WORK/collection" sleep; write_random_program "$WORK/collection"
write_package "$WORK/collection" tool 1 \
  "command = { root = \"root\", sources.rdrand.path = \"sources/rdrand\", script = \"if [ \$JOBS = 1 ]; then sleep 8; echo 1; else /src/rdrand; fi >\$out/file\" }"
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
sleep 90
start_node builder 5
wait_until 60 has_package_status staging tool installable; exit_status=$?
hearth status tool --channel staging
echo "the package is $(get_package_status staging tool)"
[ "$exit_status" = 0 ] || exit 1
