#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a short-lived thread forks a child and exits at about the same time as the child, while another thread creates files.
# The main thread waits up to 2 s for the SIGCHLD handler. This repeats 6,000 times.
# Expected: the handler runs for each child. Got: a SIGCHLD is never delivered. CONTROL=1 keeps the thread until the handler has run.
# Cause: `SignalTargets::forward_signal` in crates/hearth-sandbox/src/helper/seal/signal_target.rs turns a signal for the process into one
# for the thread that forked. If that thread blocks signals to exit after `find_target` has read its mask, Linux discards the signal.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
keeps_thread=0; is_control && keeps_thread=1
write_root_package
compile_with_headers spawn_children <<SOURCE
_Atomic int has_signal;
void record_signal(int number) { has_signal = 1; }
void *create_files(void *unused) { for (;;) close(creat("file", 0644)); }
void *spawn_child(void *iteration_count) {
  if (!fork()) _exit(0);
  for (volatile long index = 0; index < (long)iteration_count; index++) {}
  for (int index = 0; $keeps_thread && !has_signal && index < 10000; index++) usleep(200);
  return NULL;
}
int main(void) {
  pthread_t thread;
  signal(SIGCHLD, record_signal);
  pthread_create(&thread, NULL, create_files, NULL);
  for (long round = 0; round < 6000; round++) {
    has_signal = 0;
    pthread_create(&thread, NULL, spawn_child, (void *)(round * 7919 % 600000));
    pthread_join(thread, NULL);
    wait(NULL);
    for (int index = 0; !has_signal && index < 10000; index++) usleep(200);
    if (!has_signal) return !printf("no SIGCHLD for child %ld", round);
  }
  printf("all delivered");
}
SOURCE
write_recipe children <<<"spawn_children >\$out/result"
[ "$(cd "$WORK" && "$ROOT/bin/spawn_children")" = "all delivered" ] || fail_setup "the program fails outside the sandbox"
report_comparison "signals" "all delivered" "$(build_result children)"
