#!/bin/bash
# Promises: B7, B4, V8 ("Colluders alone cannot fail ... a reproducible output"), S9.
# Trigger: 10 of 100 operators poll with 0 slots and a large capacity, and report an exceeded limit for each open action,
#   although they were assigned none.
# Expected: the 90 honest operators build 40 packages of 3 s within 100 s.
# Got: the planner excludes every honest machine. The packages are `unbuildable`, with all slots idle.
# CONTROL=1 makes those operators report nothing.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 100 --slots 1
behavior=claim-exceeded-limits; is_control && behavior=offer-no-slots
write_root_package "$WORK/collection" sleep
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null || fail_setup "root was not built"
for index in $(seq 90 99); do start_mock_builder "$index" $behavior; done
for index in $(seq 40); do write_package "$WORK/collection" "package-$index" 1 'command = { root = "root", script = "sleep 3; echo 1 >$out/file" }'; done
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout 100 >/dev/null; exit_status=$? duration=$SECONDS
hearth status --channel staging | head -5; get_scheduler_status 0; echo
echo "publish --wait with 90 honest operators: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] || exit 1
