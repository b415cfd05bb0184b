#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine").
# Trigger: children exit during a large `write` to a pipe, while a second thread writes files. There is no signal handler.
# Expected: all bytes. Got: a short count, when the second thread dequeues the SIGCHLD. CONTROL=1 omits the second thread.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_thread=1; is_control && has_thread=0
write_root_package
compile_with_headers write_data <<SOURCE
void *write_files(void *unused) { for (;;) close(creat("file", 0644)); }
int main(void) {
  static char data[1 << 20]; int pipe_ends[2]; pthread_t thread;
  pipe(pipe_ends);
  for (int index = 0; index < 200; index++) if (!fork()) { usleep(500000 + index * 10000); _exit(0); }
  if (!fork()) { close(pipe_ends[1]); sleep(3); while (read(pipe_ends[0], data, sizeof data) > 0) {} _exit(0); }
  if ($has_thread) pthread_create(&thread, NULL, write_files, NULL);
  printf("%ld", write(pipe_ends[1], data, sizeof data));
}
SOURCE
write_recipe transfer <<<"write_data >\$out/result"
echo "outside the sandbox: $(cd "$WORK" && "$ROOT/bin/write_data")"
report_comparison "bytes written" 1048576 "$(build_result transfer)"
