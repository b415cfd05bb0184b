#!/bin/bash
# X5 (docs/sealing.md: a loop that computes time(NULL) + 2 "never times out early"; "Every wait lasts its real duration").
# Trigger: a consumer computes time(NULL) + 3 for each message, and waits in the usual predicate loop around pthread_cond_timedwait.
# A child process sends a byte every 20 ms, and a message has 40 bytes, so it is complete after 0.8 s.
# Expected: no timeout. Got: ETIMEDOUT less than 1 s after the deadline was computed. CONTROL=1 signals only complete messages.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
signal_interval=1; is_control && signal_interval=40
write_root_package
compile_with_headers receive_messages <<SOURCE
pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER; pthread_cond_t condition = PTHREAD_COND_INITIALIZER; int pipe_ends[2], byte_count;
void *read_bytes(void *unused) {
  for (char byte; read(pipe_ends[0], &byte, 1) == 1;) {
    pthread_mutex_lock(&mutex); if (++byte_count % $signal_interval == 0) pthread_cond_signal(&condition); pthread_mutex_unlock(&mutex);
  }
  return NULL;
}
long read_milliseconds(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000 + now.tv_nsec / 1000000; }
int main(void) {
  pthread_t thread; int result = 0; long elapsed;
  pipe(pipe_ends);
  pid_t child = fork();
  if (!child) for (;;) { usleep(20000); write(pipe_ends[1], ".", 1); }
  pthread_create(&thread, NULL, read_bytes, NULL);
  pthread_mutex_lock(&mutex);
  for (int message = 1; message <= 14 && !result; message++) {
    long start = read_milliseconds();
    struct timespec deadline = {time(NULL) + 3, 0};
    while (byte_count < message * 40 && !result) result = pthread_cond_timedwait(&condition, &mutex, &deadline);
    elapsed = read_milliseconds() - start;
  }
  kill(child, SIGKILL);
  printf(result && elapsed < 2000 ? "timeout after %ld ms" : "no early timeout", elapsed);
}
SOURCE
write_recipe deadline <<<"receive_messages >\$out/result"
echo "outside the sandbox: $("$ROOT/bin/receive_messages")"
report_comparison "waits with a deadline of 3 s" "no early timeout" "$(build_result deadline)"
