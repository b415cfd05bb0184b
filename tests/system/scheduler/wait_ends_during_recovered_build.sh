#!/bin/bash
# Promises: U3 (`--wait` exits 0 once every package has a result), S2 (an action resumes, and its status says what is missing).
# Trigger: the builders' scratch disks are full for a few seconds. The next runs, which take 75 s, succeed.
# Expected: `publish --wait` exits with status 0.
# Got: the package stays `unbuildable` while it is built, and the wait exits with status 3: "no machine can build 1 package".
# CONTROL=1 leaves out the full disks.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
write_root_package "$WORK/collection" sleep
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null || fail_setup "root was not built"
is_control || for directory in "$NET"/nodes/builder-*/data/scratch; do
  mount -t tmpfs -o size=64k,nr_inodes=1 tmpfs "$directory" || fail_setup "mount"
done
write_package "$WORK/collection" long 1 "command = { root = \"root\", script = \"sleep 75; echo 1 >\$out/file\" }"
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout 200 & wait_pid=$!
if ! is_control; then
  wait_until 40 has_package_status staging long unbuildable; setup_status=$?
  umount -l "$NET"/nodes/builder-*/data/scratch
  [ "$setup_status" = 0 ] || fail_setup "the package did not become unbuildable"
  echo "the disks have space again after $SECONDS s"
fi
wait "$wait_pid"; exit_status=$? duration=$SECONDS
run_count=$(get_scheduler_status 0 | jq .running_run_count)
wait_until 100 has_package_status staging long installable || fail_setup "the package was not built"
echo "publish --wait: exit status $exit_status after $duration s with $run_count runs in progress; installable after $SECONDS s"
[ "$exit_status" = 0 ] || exit 1
