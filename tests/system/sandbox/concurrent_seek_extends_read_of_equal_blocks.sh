#!/bin/bash
# CI: required
# Promise: B9 (the upstream build process runs unchanged; POSIX makes `read` and `lseek` on a regular file atomic).
# Trigger: one thread reads a file of 1,024 zero bytes while another moves the same descriptor to offset 512.
# Expected: no read returns more than 512 bytes. Seen: some return the second block twice.
# CONTROL=1 gives the two blocks different content.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
first_byte=0; is_control && first_byte=1
write_root_package
compile_with_headers read_file <<END
static int file;
static void *repeat_seek(void *argument) { for (;;) lseek(file, 512, SEEK_SET); }
int main(void) {
  static char buffer[4096] = {$first_byte};
  int is_too_long = 0;
  pthread_t thread;
  file = fileno(tmpfile());
  write(file, buffer, 1024);
  pthread_create(&thread, 0, repeat_seek, 0);
  for (int index = 0; index < 20000; index++) is_too_long |= read(file, buffer, sizeof buffer) > 512;
  printf("%d", is_too_long);
}
END
[ "$("$ROOT/bin/read_file")" = 0 ] || fail_setup "the program fails outside the sandbox"
write_recipe reader <<<'read_file >$out/result'
report_comparison "a read beyond the end of the file, sealed and isolated" "0 0" "$(build_result reader) $(build_result reader --isolated)"
