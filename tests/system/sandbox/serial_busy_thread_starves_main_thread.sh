#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"), X6, S8.
# Trigger: under `serial`, the main thread sets its signal mask 1,000 times while a second thread creates files until the process exits.
# Expected: the build ends within a second. Got: it still runs after 30 s. CONTROL=1 omits the calls of `sigprocmask`.
# Cause: `wait_with_flags` in crates/hearth-sandbox/src/helper/seal/tracee.rs gets the newest stopped task first, and on one processor a
# busy thread has nearly always stopped again. `MASK_CALLS` in fault_mask.rs makes the main thread wait for the tracer twice in each call.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
call_count=1000; is_control && call_count=0
write_root_package
compile_with_headers set_masks <<SOURCE
void *create_files(void *unused) { for (;;) close(creat("file", 0644)); }
int main(void) {
  pthread_t thread; sigset_t signals;
  sigemptyset(&signals);
  pthread_create(&thread, NULL, create_files, NULL);
  for (int index = 0; index < $call_count; index++) sigprocmask(SIG_SETMASK, &signals, NULL);
  printf("succeeded");
}
SOURCE
write_recipe program <<<"set_masks >\$out/result"
report_comparison "result" succeeded "$(BUILD_TIMEOUT=30 build_result program --serial)"
