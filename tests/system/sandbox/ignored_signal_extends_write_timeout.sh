#!/bin/bash
# X5. Trigger: a `write` to a full socket has a timeout of 3 s, and a child exits after 2.5 s.
# Expected: it expires after 3 s. Seen: after 5.5 s. CONTROL=1 starts no child.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_trigger=1; is_control && has_trigger=0
write_root_package
compile_with_headers run_case <<SOURCE
int main(void) {
  int sockets[2];
  struct timespec start, end;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  while (send(sockets[0], "", 1, MSG_DONTWAIT) > 0) {}
  setsockopt(sockets[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){3}, sizeof(struct timeval));
  if ($has_trigger && !fork()) usleep(2500000), _exit(0);
  clock_gettime(CLOCK_MONOTONIC, &start);
  write(sockets[0], "", 1);
  clock_gettime(CLOCK_MONOTONIC, &end);
  printf(end.tv_sec - start.tv_sec < 5 ? "on time" : "late");
}
SOURCE
write_recipe program <<<"run_case >\$out/result"
report_comparison "the expiry" "$("$ROOT/bin/run_case")" "$(build_result program)"
