#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"), X7.
# Trigger: a parent kills the process group that its new child is just creating, and retries after ESRCH.
# Expected: the build succeeds. Got: "a program outside the sandbox sent signal 9". CONTROL=1 creates the group in the parent too.
# Cause: `OwnKills::record_group_kill` in crates/hearth-sandbox/src/helper/seal/signals.rs tests for the group before the call runs, and
# the child creates it in between.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_trigger=1; is_control && has_trigger=0
write_root_package
compile_with_headers run_case <<SOURCE
int main(void) {
  for (int round = 0; round < 3000; round++) {
    pid_t child = fork();
    if (!child) { setpgid(0, 0); pause(); }
    if (!$has_trigger) setpgid(child, child);
    while (kill(-child, SIGKILL)) {}
    wait(NULL);
  }
  printf("succeeded");
}
SOURCE
write_recipe program <<<"run_case >\$out/result"
[ "$(cd "$WORK" && "$ROOT/bin/run_case")" = "succeeded" ] || fail_setup "the program fails outside the sandbox"
for option in --keep-going --isolated --serial; do
  for _ in 1 2 3; do
    result=$(build_result program "$option"); [ "$result" = succeeded ] || break 2
  done
done
report_comparison "result with $option" succeeded "$result"
