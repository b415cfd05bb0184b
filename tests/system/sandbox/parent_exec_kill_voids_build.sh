#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"), X7.
# Trigger: a child of the main thread has SIGKILL as its parent death signal, and a second thread of the parent calls `execve`.
# Expected: the child dies and the build succeeds. Got: "a program outside the sandbox sent signal 9". CONTROL=1 uses SIGTERM.
# Cause: `OwnKills::inspect_killed_task` in crates/hearth-sandbox/src/helper/seal/signals.rs asks whether the parent thread is exiting,
# but the second thread has taken over its id.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_trigger=1; is_control && has_trigger=0
write_root_package
compile_with_headers run_case <<SOURCE
#include <sys/prctl.h>
void *replace_program(void *path) { usleep(200000); execlp(path, path, "wait", NULL); }
int main(int argument_count, char **arguments) {
  pthread_t thread; static volatile char data[1 << 24];
  if (argument_count > 1) return wait(NULL) < 0 || !printf("succeeded");
  if (!fork()) {
    prctl(PR_SET_PDEATHSIG, $has_trigger ? SIGKILL : SIGTERM);
    for (int offset = 0; offset < sizeof data; offset += 4096) data[offset] = 1;
    pause();
  }
  pthread_create(&thread, NULL, replace_program, arguments[0]);
  pause();
}
SOURCE
write_recipe program <<<"run_case >\$out/result"
[ "$(cd "$WORK" && "$ROOT/bin/run_case")" = "succeeded" ] || fail_setup "the program fails outside the sandbox"
for _ in $(seq 8); do result=$(build_result program); [ "$result" = succeeded ] || break; done
report_comparison "result" succeeded "$result"
