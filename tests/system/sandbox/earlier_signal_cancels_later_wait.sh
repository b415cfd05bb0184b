#!/bin/bash
# X4, and docs/sandbox.md: the tracer repeats a call that an ignored signal interrupts.
# Trigger: a second thread raises and handles SIGUSR1, and blocks all signals. Only then does the main thread call semop. One child exits
# after 0.5 s, with SIGCHLD ignored, and another posts the semaphore after 1 s.
# Expected: semop succeeds, since no handler runs during it. Got: EINTR. CONTROL=1 omits SIGUSR1.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_signal=1; is_control && has_signal=0
write_root_package
compile_with_headers wait_for_semaphore <<SOURCE
#include <sys/sem.h>
_Atomic int is_started, is_ready;
void handle_signal(int signal) {}
void *raise_signal(void *unused) {
  sigset_t signals; sigfillset(&signals);
  while (!is_started) {}
  if ($has_signal) raise(SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  is_ready = 1;
  return NULL;
}
int main(void) {
  pthread_t thread; int semaphore = semget(IPC_PRIVATE, 1, 0600);
  signal(SIGUSR1, handle_signal);
  if (!fork()) { usleep(500000); _exit(0); }
  if (!fork()) { sleep(1); semop(semaphore, &(struct sembuf){0, 1, 0}, 1); _exit(0); }
  pthread_create(&thread, NULL, raise_signal, NULL);
  is_started = 1;
  while (!is_ready) {}
  printf("%s", semop(semaphore, &(struct sembuf){0, -1, 0}, 1) ? strerror(errno) : "success");
  semctl(semaphore, 0, IPC_RMID);
}
SOURCE
write_recipe semaphore <<<"wait_for_semaphore >\$out/result"
echo "outside the sandbox: $("$ROOT/bin/wait_for_semaphore")"
report_comparison "result of semop" success "$(build_result semaphore)"
