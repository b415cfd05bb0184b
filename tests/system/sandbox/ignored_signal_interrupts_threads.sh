#!/bin/bash
# X4 (docs/sandbox.md: "the tracer repeats a wait, write, writev or send that such a signal interrupts").
# Trigger: children exit while the main thread is in epoll_wait and a second thread writes files. There is no signal handler.
# Expected: no EINTR. Got: EINTR whenever the second thread dequeues the SIGCHLD. CONTROL=1 omits the second thread.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_thread=1; is_control && has_thread=0
write_root_package
compile_with_headers wait_for_events <<SOURCE
void *write_files(void *unused) { for (;;) close(creat("file", 0644)); }
int main(void) {
  int epoll = epoll_create1(0), interruption_count = 0; struct epoll_event event; pthread_t thread;
  if ($has_thread) pthread_create(&thread, NULL, write_files, NULL);
  for (int index = 0; index < 40; index++) {
    if (!fork()) { usleep(20000); _exit(0); }
    interruption_count += epoll_wait(epoll, &event, 1, 100) < 0 && errno == EINTR;
    wait(NULL);
  }
  printf("%d", interruption_count);
}
SOURCE
write_recipe events <<<"wait_for_events >\$out/result"
echo "outside the sandbox: $(cd "$WORK" && "$ROOT/bin/wait_for_events")"
report_comparison "EINTR results in 40 waits" 0 "$(build_result events)"
