#!/bin/bash
# CI: required
# Trigger: the builders start before NTP has set the clock, which shows 2020, so their sandbox probes fail. Then it is corrected.
# Expected: they build commands without a restart.
# CONTROL=1 starts them with the right time.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
library=$(faketime now sh -c 'echo $LD_PRELOAD') || fail_setup faketime
echo "-$(($(date +%s) - 1600000000))" >"$WORK/offset"
is_control && library=
for index in 0 1 2; do
  stop_node builder $index TERM
  LD_PRELOAD=$library FAKETIME_TIMESTAMP_FILE=$WORK/offset FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 \
    start_node builder $index "$WORK/builder-$index.log"
  is_control || wait_until 60 grep -q 'later than the system clock' "$WORK/builder-$index.log" || fail_setup "no probe failed"
done
echo +0 >"$WORK/offset"
write_root_package
write_command_recipe tool 1 'echo done >$out/file'
try_publish 70 || report_bug "nothing was built after the clock was corrected"
report_pass "the package was built"
