#!/bin/bash
# X5 (docs/sealing.md: "a deadline on the wall clock works for sleeps, condition variables, ..."). Regression: 4ae497b passes.
# Trigger: pthread_cond_timedwait in a loop with the fixed deadline time(NULL) + 2. A child process reports progress every 100 ms,
# and the waiter reads the clock at each wakeup, as for a log line.
# Expected: ETIMEDOUT after 2 s. Got: no timeout in 15 s. CONTROL=1 omits the clock reading.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
reading='time(NULL)'; is_control && reading=
write_root_package
compile_with_headers wait_for_deadline <<SOURCE
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER; pthread_cond_t condition = PTHREAD_COND_INITIALIZER; int pipe_ends[2], progress_count;
void *read_progress(void *unused) {
  for (char byte; read(pipe_ends[0], &byte, 1) == 1;) {
    pthread_mutex_lock(&mutex); progress_count++; pthread_cond_signal(&condition); pthread_mutex_unlock(&mutex);
  }
  return NULL;
}
int main(void) {
  pthread_t thread; int result = 0;
  pipe(pipe_ends);
  pid_t child = fork();
  if (!child) for (;;) { usleep(100000); write(pipe_ends[1], ".", 1); }
  pthread_create(&thread, NULL, read_progress, NULL);
  struct timespec deadline = {time(NULL) + 2, 0};
  pthread_mutex_lock(&mutex);
  while (progress_count < 150 && !result) { result = pthread_cond_timedwait(&condition, &mutex, &deadline); $reading; }
  kill(child, SIGKILL);
  printf(result == ETIMEDOUT ? "timeout" : "no timeout in 15 s");
}
SOURCE
write_recipe deadline <<<"wait_for_deadline >\$out/result"
echo "outside the sandbox: $("$ROOT/bin/wait_for_deadline")"
report_comparison "wait with a deadline of 2 s" timeout "$(build_result deadline)"
