#!/bin/bash
# Promise: S2 (the status says what is missing, and the action resumes when that returns).
# Trigger: `min_propagation_budget = 1`. Two dependents of a local library fail on full scratch disks. The disks get space
#   again, and one dependent becomes local, which spends the budget.
# Expected: within 50 s, the status of the other says that it is deferred.
# Got: it still reports the host error, although the disks have space and no run is tried.
# CONTROL=1 leaves out the full disks.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
stop_node scheduler 0; printf '[policy]\nmin_propagation_budget = 1\n' >>"$NET/nodes/scheduler-0/config.toml"; start_node scheduler 0
wait_until 30 has_scheduler_field 0 online_machine_count 3 || fail_setup "the scheduler did not start"
write_root_package "$WORK/collection"; write_random_program "$WORK/collection"
write_package "$WORK/collection" library 1 "$UNIQUE_JOB"
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null || fail_setup "library was not built"
is_control || for directory in "$NET"/nodes/builder-*/data/scratch; do
  mount -t tmpfs -o size=64k,nr_inodes=1 tmpfs "$directory" || fail_setup "mount"
done
for index in 1 2; do
  write_package "$WORK/collection" "program-$index" 1 'build_dependencies = ["library"]' \
    "command = { root = \"root\", sources.rdrand.path = \"sources/rdrand\", script = \"/src/rdrand >\$out/file-$index\" }"
done
hearth -q publish "$WORK/collection" --channel staging >/dev/null || fail_setup "publish"
are_both_unbuildable() { has_package_status staging program-1 unbuildable && has_package_status staging program-2 unbuildable; }
is_control || wait_until 45 are_both_unbuildable; setup_status=$?
is_control || umount -l "$NET"/nodes/builder-*/data/scratch
[ "$setup_status" = 0 ] || fail_setup "the programs did not become unbuildable"
has_local_program() { has_package_status staging program-1 needs_local_build || has_package_status staging program-2 needs_local_build; }
wait_until 60 has_local_program || fail_setup "no program became local"
name=program-1; has_package_status staging program-1 needs_local_build && name=program-2
has_budget_reason() { hearth status "$name" --channel staging | grep -q 'deferred for up to a day'; }
wait_until 50 has_budget_reason; exit_status=$?
hearth status "$name" --channel staging; get_scheduler_status 0; echo
[ "$exit_status" = 0 ] || exit 1
