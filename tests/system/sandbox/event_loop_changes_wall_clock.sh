#!/bin/bash
# X4, X5. Trigger: as libuv does, a program starts a timer of 2 s on the monotonic clock, computes, and then waits for the remaining time.
# Expected: the wall clock advances by 2 s. Seen: it lacks the real time of the computation. CONTROL=1 computes nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_trigger=1; is_control && has_trigger=0
write_root_package
compile_with_headers run_case <<SOURCE
static long read_milliseconds(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}
int main(void) {
  long start = read_milliseconds(CLOCK_REALTIME), now = read_milliseconds(CLOCK_MONOTONIC), deadline = now + 2000;
  for (int index = 0; $has_trigger && index < 1000000; index++) now = read_milliseconds(CLOCK_MONOTONIC);
  if (now < deadline) epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, deadline - now);
  printf("%ld", read_milliseconds(CLOCK_REALTIME) - start);
}
SOURCE
write_recipe program <<<"run_case >\$out/result"
report_comparison "milliseconds on the wall clock" 2000 "$(build_result program)"
