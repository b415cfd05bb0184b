#!/bin/bash
# CI: required
# Promise: B9 (the upstream build process runs unchanged; POSIX makes `read` and `lseek` on a regular file atomic).
# Trigger: one thread reads a file of 1,024 bytes while another rewinds the same descriptor.
# Expected: no read returns more than 1,024 bytes. Seen: some return the content twice. CONTROL=1 rewinds in the reading thread.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
uses_thread=1; is_control && uses_thread=0
write_root_package
compile_with_headers read_file <<END
static int file;
static void *repeat_rewind(void *argument) { for (;;) lseek(file, 0, SEEK_SET); }
int main(void) {
  static char buffer[4096];
  int is_too_long = 0;
  pthread_t thread;
  file = fileno(tmpfile());
  write(file, buffer, 1024);
  if ($uses_thread) pthread_create(&thread, 0, repeat_rewind, 0);
  for (int index = 0; index < 10000; index++) {
    if (!$uses_thread) lseek(file, 0, SEEK_SET);
    is_too_long |= read(file, buffer, sizeof buffer) > 1024;
  }
  printf("%d", is_too_long);
}
END
[ "$("$ROOT/bin/read_file")" = 0 ] || fail_setup "the program fails outside the sandbox"
write_recipe reader <<<'read_file >$out/result'
report_comparison "a read longer than the file, sealed and isolated" "0 0" "$(build_result reader) $(build_result reader --isolated)"
