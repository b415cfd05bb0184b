#!/bin/bash
# X5, and docs/sealing.md: a process that computes until a deadline on the wall clock ends.
# Trigger: a loop works until `time(NULL)` has advanced by 2, and calls usleep(1) after each 10 ms of work. Each sleep resets the stall
# detector, and advances the clock by microseconds, so the loop needs about two hours.
# Expected: it ends, at the latest after the documented 30 s. Got: it still runs after 60 s. CONTROL=1 omits the sleep.
. "$(dirname "$0")/../lib/sandbox.sh"
pause='usleep(1)'; is_control && pause=
write_root_package
compile_program stress <<SOURCE
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  for (time_t end = time(NULL) + 2; time(NULL) < end;) {
    for (clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 100;) for (volatile int count = 0; count < 10000; count++);
    $pause;
  }
  printf("ok");
}
SOURCE
write_recipe stress <<<'stress >$out/result'
report_comparison "result of the sealed build within 60 s" "$("$ROOT/bin/stress")" "$(BUILD_TIMEOUT=60 build_result stress)"
