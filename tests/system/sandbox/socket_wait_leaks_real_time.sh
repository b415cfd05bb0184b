#!/bin/bash
# X4 (the wall clock is pinned). Regression: 4ae497b passes.
# Trigger: a child exits while its parent, which has no signal handler, is in recv on a socket with SO_RCVTIMEO of 60 s. The timeout
# never expires. The parent reads the wall clock before and after.
# Expected: one result in 4 builds. Got: the clock has advanced by the real time until SIGCHLD. CONTROL=1 sets no timeout.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_timeout=1; is_control && has_timeout=0
write_root_package
compile_with_headers receive_reply <<SOURCE
void compute_sum(long count) { for (volatile long index = 0; index < count; index++) {} }
int main(void) {
  int sockets[2]; char byte; struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!fork()) { compute_sum(1000000000); write(sockets[1], ".", 1); _exit(0); }
  if (!fork()) { compute_sum(200000000); _exit(0); }
  if ($has_timeout) setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){60, 0}, sizeof(struct timeval));
  while (recv(sockets[0], &byte, 1, 0) < 0 && errno == EINTR) {}
  clock_gettime(CLOCK_REALTIME, &now);
  printf("%ld.%06ld\n", now.tv_sec, now.tv_nsec / 1000);
}
SOURCE
write_recipe receive <<<"receive_reply >\$out/result"
results=$(for _ in 1 2 3 4; do build_result receive; done)
echo "$results"
! grep -q 'exit status' <<<"$results" || fail_setup "a build failed"
report_comparison "distinct dates in 4 builds" 1 "$(sort -u <<<"$results" | wc -l)"
