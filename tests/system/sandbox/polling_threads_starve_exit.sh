#!/bin/bash
# Promise: B9. Trigger: `main` returns while 64 threads loop around `usleep(100)`. Seen on five CPUs, but not on two.
# Expected: the process exits at once. Seen: the supervisor never handles the stop of `exit_group`, and the build hangs.
# CONTROL=1 starts one thread.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
thread_count=64; is_control && thread_count=1
write_root_package
compile_with_headers program <<END
static pthread_barrier_t barrier;
static void *sleep_repeatedly(void *argument) {
  pthread_barrier_wait(&barrier);
  for (;;) usleep(100);
}
int main(void) {
  pthread_t thread;
  struct timespec start, now;
  pthread_barrier_init(&barrier, 0, $thread_count + 1);
  for (int index = 0; index < $thread_count; index++) pthread_create(&thread, 0, sleep_repeatedly, 0);
  pthread_barrier_wait(&barrier);
  clock_gettime(CLOCK_MONOTONIC, &start);
  do clock_gettime(CLOCK_MONOTONIC, &now);
  while ((now.tv_sec - start.tv_sec) * 1e9 + now.tv_nsec - start.tv_nsec < 5e7);
}
END
write_recipe package <<<'program; program; program; printf exited >$out/result'
report_comparison "result within 15 s" exited "$(BUILD_TIMEOUT=15 build_result package)"
