#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"), X7.
# Trigger: a parent stops and continues a child that has a SIGCONT handler and a second thread that creates files.
# Expected: each SIGSTOP stops the child. Got: it keeps running, so `waitpid` hangs. CONTROL=1 omits the handler.
# Cause: `SignalTargets::forward_signal` in crates/hearth-sandbox/src/helper/seal/signal_target.rs sends SIGCONT a second time, which
# discards a later SIGSTOP.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_trigger=1; is_control && has_trigger=0
write_root_package
compile_with_headers run_case <<SOURCE
void ignore_signal(int number) {}
void *create_files(void *unused) { for (;;) close(creat("file", 0644)); }
int main(void) {
  pthread_t thread; int is_stopped = 1; pid_t child = fork();
  if (!child) {
    if ($has_trigger) signal(SIGCONT, ignore_signal);
    pthread_create(&thread, NULL, create_files, NULL);
    for (;;) pause();
  }
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL);
  usleep(100000);
  for (int round = 0; round < 3000 && is_stopped; round++) {
    kill(child, SIGSTOP);
    alarm(5);
    is_stopped = waitpid(child, NULL, WUNTRACED) == child;
    kill(child, SIGCONT);
    for (volatile int index = 0; index < round % 500 * 400; index++) {}
  }
  kill(child, SIGKILL);
  printf(is_stopped ? "succeeded" : "the child did not stop within 5 s");
}
SOURCE
write_recipe program <<<"run_case >\$out/result"
[ "$(cd "$WORK" && "$ROOT/bin/run_case")" = "succeeded" ] || fail_setup "the program fails outside the sandbox"
report_comparison "result" "succeeded" "$(build_result program)"
