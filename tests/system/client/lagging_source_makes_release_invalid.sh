#!/bin/bash
# CI: required
# Promise: C1 (exit 2 means invalid input), C2 (exit 4 if no source has valid evidence).
# Trigger: with --no-mirrors, the only source is a copy of a mirror from before the requested release.
# Expected: exit 4.
# Seen: exit 2.
# CONTROL=1 uses the mirror itself, and expects exit 0.
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_synthetic_recipe library 1; publish_collection stable
run_setup_command install library
copy_mirror "$WORK/copy"
write_synthetic_recipe library 2; publish_collection stable; publish_collection staging
source=$WORK/copy expected=4
! is_control || source=$NET/nodes/mirror-0/data expected=0
for release in stable:3 staging:1; do
  arguments=(install library --channel "${release%:*}" --release "${release#*:}")
  run_setup_command "${arguments[@]}"
  ! is_control || sleep 3
  HEARTH_HOME=$WORK/${release%:*} init_client --no-mirrors --source "$source"
  output=$(hearth -q --home "$WORK/${release%:*}" "${arguments[@]}" 2>&1); actual=$?
  [ $actual = $expected ] || report_bug "release $release: exit $actual: ${output%%$'\n'*}"
done
report_pass "both installs exit $expected"
