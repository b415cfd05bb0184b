#!/bin/bash
# X4, X5 (the wall clock is pinned, and an expired timer counts with its duration).
# Trigger: Node.js waits for 20 timers of 20 ms, computes after it starts each, and then prints `Date.now()`.
# Expected: one result in eight builds. Got: several. CONTROL=1 uses `setImmediate`. The script needs `node`.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
function_name=setTimeout; is_control && function_name=setImmediate
write_root_package node
write_recipe probe <<END
node -e 'let count = 0, sum = 0;
(function runStep() {
  if (count++ == 20) return console.log(Date.now());
  $function_name(runStep, 20);
  for (let index = 0; index < 1e6; index++) sum += index;
})()' >\$out/result
END
results=$(for _ in $(seq 8); do build_result probe; done | sort -u)
! grep -qv '^[0-9]\+$' <<<"$results" || fail_setup "$results"
report_comparison "distinct times (${results//$'\n'/ })" 1 "$(wc -l <<<"$results")"
