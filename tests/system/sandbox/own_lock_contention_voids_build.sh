#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"), X7.
# Trigger: four processes of one build serialize 3,000 steps each with `flock(LOCK_EX | LOCK_NB)` on an input. Nothing else uses that file.
# Expected: the build succeeds. Got: it is void, because "another program held a lock on an input". CONTROL=1 locks a file in /build.
# Cause: `CallResults::find_host_fault` in crates/hearth-sandbox/src/helper/seal/call_results.rs looks for the build's own lock only at
# the entry and the exit of the call. A sibling takes the lock after the first scan, and closes the file before the second.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
lock_path=/bin/run_steps; is_control && lock_path=lock
write_root_package
compile_with_headers run_steps <<'SOURCE'
#include <sys/file.h>
int main(int argument_count, char **arguments) {
  for (int worker = 0; worker < 4; worker++) {
    if (fork()) continue;
    for (int step = 0; step < 3000; step++) {
      int file = open(arguments[1], O_RDONLY);
      while (flock(file, LOCK_EX | LOCK_NB)) usleep(1000);
      for (volatile int index = 0; index < step * 7919 % 200000; index++) {}
      close(file);
    }
    _exit(0);
  }
  while (wait(NULL) > 0) {}
  printf("succeeded");
}
SOURCE
write_recipe steps <<<": >lock; run_steps $lock_path >\$out/result"
for option in --keep-going --isolated --serial; do
  for _ in 1 2 3; do
    result=$(build_result steps "$option"); [ "$result" = succeeded ] || break 2
  done
done
report_comparison "result with $option" succeeded "$result"
