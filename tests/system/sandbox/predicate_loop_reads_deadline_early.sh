#!/bin/bash
# X5. Trigger: a loop computes `time(NULL) + 3` for each message, and compares the clock with that after each wakeup.
# Expected: the second message's deadline lasts 2 s or more. Seen: the clock shows it after 0.5 s. CONTROL=1 omits the first message.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_trigger=1; is_control && has_trigger=0
write_root_package
compile_with_headers run_case <<SOURCE
#include <semaphore.h>
#include <sys/mman.h>
int main(void) {
  sem_t *semaphore = mmap(0, sizeof *semaphore, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  struct timespec start, end;
  sem_init(semaphore, 1, 0);
  if (!fork()) {
    if ($has_trigger) usleep(2700000), sem_post(semaphore);
    usleep(500000), sem_post(semaphore), _exit(0);
  }
  if ($has_trigger) sem_timedwait(semaphore, &(struct timespec){time(0) + 3});
  clock_gettime(CLOCK_MONOTONIC, &start);
  for (struct timespec deadline = {time(0) + 3}; time(0) < deadline.tv_sec;) sem_timedwait(semaphore, &deadline);
  clock_gettime(CLOCK_MONOTONIC, &end);
  printf(end.tv_sec - start.tv_sec >= 2 ? "on time" : "early");
}
SOURCE
write_recipe program <<<"run_case >\$out/result"
report_comparison "the second deadline" "$("$ROOT/bin/run_case")" "$(build_result program)"
