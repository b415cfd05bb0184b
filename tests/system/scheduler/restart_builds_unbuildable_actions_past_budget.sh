#!/bin/bash
# Promise: S15, and docs/scheduler.md: past a configured budget an action is not scheduled, and one that no machine could build
#   "needs the budget again to resume".
# Trigger: `min_propagation_budget = 2`. 16 nondeterministic dependents of a local library need more memory than the builders
#   offer. The scheduler restarts, and the builders then offer enough.
# Expected: at most 4 dependents become local, which is one budget for each scheduler process.
# Got: all 16 do.
# CONTROL=1 leaves out the restart.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
# Restarts every builder with a memory limit of $1 GiB.
set_memory_limit() {
  for index in 0 1 2; do
    stop_node builder "$index"
    sed -i '/^\[limits\]/,$d' "$NET/nodes/builder-$index/config.toml"
    printf '[limits]\nmemory_bytes = %s\ndisk_bytes = 1073741824\n' $(($1 << 30)) >>"$NET/nodes/builder-$index/config.toml"
    start_node builder "$index"
  done
}
count_programs() { for index in $(seq 16); do get_package_status staging "program-$index"; done | grep -cx "$1"; }
stop_node scheduler 0; set_memory_limit 1
printf '[policy]\nmin_propagation_budget = 2\n' >>"$NET/nodes/scheduler-0/config.toml"; start_node scheduler 0
wait_until 30 has_scheduler_field 0 online_machine_count 3 || fail_setup "the scheduler did not start"
write_root_package "$WORK/collection"; write_random_program "$WORK/collection"
write_package "$WORK/collection" library 1 "$UNIQUE_JOB"
for index in $(seq 16); do
  write_package "$WORK/collection" "program-$index" 1 'build_dependencies = ["library"]' 'resources = { memory = "2 GiB" }' \
    "command = { root = \"root\", sources.rdrand.path = \"sources/rdrand\", script = \"/src/rdrand >\$out/file-$index\" }"
done
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
wait_until 60 has_package_status staging library needs_local_build || fail_setup "library did not become local"
sleep 20
echo "before: $(count_programs unbuildable) programs are unbuildable"
[ "$(count_programs needs_local_build)" = 0 ] || fail_setup "a program was built with 1 GiB"
is_control || { stop_node scheduler 0; start_node scheduler 0; }
set_memory_limit 3
has_local_program() { [ "$(count_programs needs_local_build)" -gt 0 ]; }
wait_until 60 has_local_program || fail_setup "no program became local"
sleep 20
local_count=$(count_programs needs_local_build)
echo "$local_count of 16 programs became local with a budget of 2"
[ "$local_count" -le 4 ] || exit 1
