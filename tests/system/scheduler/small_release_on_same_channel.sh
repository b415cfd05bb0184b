#!/bin/bash
# Promises: S3 ("A release of at most 32 changed packages preempts young runs of a larger one"), B6.
# Trigger: a rebuild of 40 packages of 55 s each is in progress on `staging`. The next release of the same channel adds
#   one instant package, as a security fix during a mass rebuild does.
# Expected: it preempts three young runs, and is installable within 20 s.
# Got: it preempts nothing, and waits until runs of the rebuild end.
# CONTROL=1 publishes the package on `stable`.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --slots 12
write_root_package "$WORK/staging" sleep
write_rebuild() {
  for index in $(seq "$1"); do
    write_package "$WORK/staging" "package-$index" "$2" "command = { root = \"root\", script = \"sleep $3; echo $index $2 >\$out/file\" }"
  done
}
# These builds set the expected build times, so that the later runs are young and never overdue.
write_rebuild 40 1 15
hearth -q publish "$WORK/staging" --channel staging --wait --timeout 120 >/dev/null || fail_setup "release 1 was not built"
write_rebuild 40 2 55
hearth -q publish "$WORK/staging" --channel staging >/dev/null || fail_setup "publish"
sleep 4
channel=staging; is_control && channel=stable
write_package "$WORK/$channel" fix 1 "$DETERMINISTIC_JOB"
hearth -q publish "$WORK/$channel" --channel "$channel" || fail_setup "publish"
SECONDS=0; hearth -q status fix --channel "$channel" --wait --timeout 200; duration=$SECONDS
echo "seconds until one instant package on $channel is installable: $duration"
[ "$duration" -le 20 ] || exit 1
