#!/bin/bash
# CI: required
# X4, X7, B4 (only a signal from outside voids a run).
# Trigger: `timeout` ends a shell that starts programs in a loop, 200 times. It sends SIGTERM to the process group.
# Expected: an output. Got: "a program outside the sandbox sent signal 15 to the build". CONTROL=1 sends SIGKILL.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
signal=TERM; is_control && signal=KILL
write_root_package timeout seq true
write_recipe probe <<END
for index in \$(seq 200); do timeout -s $signal 0.02 sh -c 'while :; do /bin/true & wait; done & wait' || :; done
echo succeeded >\$out/result
END
void_runs=
for option in --keep-going --isolated; do
  result=$(build_result probe "$option"); echo "$option: $result"
  [ "$result" = succeeded ] || void_runs+="$option: $result; "
done
report_comparison "void runs" "" "$void_runs"
