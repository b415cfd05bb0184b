#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"), X7.
# Trigger: the main thread takes SIGUSR1 with `sigtimedwait`, while a second thread that does not block it creates files.
# Expected: `si_code` is SI_USER (0). Got: -18432. CONTROL=1 omits the second thread.
# Cause: `SignalTargets::forward_signal` in crates/hearth-sandbox/src/helper/seal/signal_target.rs replaces `FORWARDED_CODE` only at a
# delivery stop, which `sigtimedwait` does not cause.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_trigger=1; is_control && has_trigger=0
write_root_package
compile_with_headers run_case <<SOURCE
void ignore_signal(int number) {}
void *create_files(void *unused) { for (;;) close(creat("file", 0644)); }
int main(void) {
  pthread_t thread; sigset_t signals; siginfo_t details; int code = 0;
  signal(SIGUSR1, ignore_signal);
  if ($has_trigger) pthread_create(&thread, NULL, create_files, NULL);
  sigemptyset(&signals); sigaddset(&signals, SIGUSR1); pthread_sigmask(SIG_BLOCK, &signals, NULL);
  if (!fork()) { for (int index = 0; index < 300; index++) usleep(3000), kill(getppid(), SIGUSR1); _exit(0); }
  while (sigtimedwait(&signals, &details, &(struct timespec){1, 0}) > 0 ? (code |= details.si_code, 1) : errno == EINTR) {}
  printf("si_code %d", code);
}
SOURCE
write_recipe program <<<"run_case >\$out/result"
[ "$(cd "$WORK" && "$ROOT/bin/run_case")" = "si_code 0" ] || fail_setup "the program fails outside the sandbox"
report_comparison "result" "si_code 0" "$(build_result program)"
