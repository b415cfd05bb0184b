#!/bin/bash
# CI: required
# Promise: an `isolated` build's calls follow the rules of Linux (docs/sandbox.md: a limit that a process lowers "reads back and applies").
# Trigger: a program with an interval timer exchanges a limit with `prlimit` 5,000 times.
# Expected: each call returns the previous limit. Got: some return the new one, because the restarted call runs twice. CONTROL=1 has no timer.
. "$(dirname "$0")/../lib/sandbox_programs.sh"
interval_us=500; is_control && interval_us=0
write_root_package
compile_with_headers exchange <<SOURCE
#include <sys/resource.h>
static void handle_signal(int number) {}
int main(void) {
  int wrong_count = 0; struct rlimit previous;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, $interval_us}, {0, $interval_us}}, NULL);
  for (int index = 0; index < 5000; index++)
    wrong_count += prlimit(0, RLIMIT_LOCKS, &(struct rlimit){index, RLIM_INFINITY}, &previous) || index && previous.rlim_cur != index - 1;
  printf("%d", wrong_count);
}
SOURCE
write_recipe package '' 'profile = "isolated"' <<<"exchange >\$out/result"
report_comparison "calls with a wrong previous limit" 0 "$(build_result package)"
