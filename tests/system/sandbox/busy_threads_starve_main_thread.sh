#!/bin/bash
# X4, X6. Trigger: in a sealed build, the main thread calls `uname` 1,000 times while eight newer threads create files.
# Expected: the build ends within seconds. Seen: it still runs after 15 s. CONTROL=1 omits the calls.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
call_count=1000; is_control && call_count=0
write_root_package
compile_with_headers read_names <<SOURCE
#include <sys/utsname.h>
static pthread_barrier_t barrier;
void *create_files(void *unused) {
  pthread_barrier_wait(&barrier);
  for (;;) close(creat("file", 0644));
}
int main(void) {
  pthread_t thread; struct utsname name;
  pthread_barrier_init(&barrier, NULL, 9);
  for (int index = 0; index < 8; index++) pthread_create(&thread, NULL, create_files, NULL);
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < $call_count; index++) uname(&name);
  printf("succeeded");
}
SOURCE
write_recipe program <<<"read_names >\$out/result"
report_comparison "result" succeeded "$(BUILD_TIMEOUT=15 build_result program)"
