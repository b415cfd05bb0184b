#!/bin/bash
# Promises: S4 ("a long build finishes"), B6.
# Trigger: three operators have two machines of one slot each. Every run of one package of `stable` ends with a host error, because
#   a program such as `earlyoom` kills it. `staging` publishes one new package that takes 90 s. Each operator has an idle machine.
# Expected: its three runs finish, and none is cancelled.
# Got: retries of the failing package preempt them, and then run on the idle machine anyway. The package is not installable after 200 s.
# CONTROL=1 leaves out the failing package.
# shellcheck source=tests/system/lib/scheduler.sh
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3 --slots 1
for index in 0 1 2; do add_builder $index $((index + 3)); start_node builder $((index + 3)); done
wait_until 20 has_scheduler_field 0 online_machine_count 6 || fail_setup "expected 6 online machines"
write_root_package "$WORK/failing" sleep; write_root_package "$WORK/long" sleep
is_control || write_package "$WORK/failing" failing 1 "command = { root = \"root\", script = \"sleep 777; echo 1 >\$out/file\" }"
write_package "$WORK/long" long 1 "command = { root = \"root\", script = \"sleep 90; echo 1 >\$out/file\" }"
list_build_pids() { ps -eo pid,args | awk -v seconds="$1" '$2 == "sleep" && $3 == seconds { print $1 }'; }
while sleep 0.3; do list_build_pids 777 | xargs -r kill -9; list_build_pids 90 >>"$WORK/pids"; done 2>/dev/null & EXTRA_PIDS+=($!)
hearth -q publish "$WORK/failing" --channel stable >/dev/null || fail_setup "publish"
is_control || wait_until 60 has_package_status stable failing unbuildable || fail_setup "the failing package is not unbuildable"
SECONDS=0; hearth -q publish "$WORK/long" --channel staging --wait --timeout "${TIMEOUT_SECONDS:-200}" >/dev/null; exit_status=$? duration=$SECONDS
attempt_count=$(sort -u "$WORK/pids" | wc -l)
hearth status long --channel staging
[ -z "${DEBUG:-}" ] || grep -E 'long|failing' "$NET"/nodes/builder-*/node.log | sed 's|.*/nodes/||' | sort -t: -k2 | cut -c-130
echo "a build of 90 s took $attempt_count runs on 3 operators; publish --wait: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] && [ "$attempt_count" = 3 ] || exit 1
