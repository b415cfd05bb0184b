#!/bin/bash
# X5 ("Waits last their real duration"). Regression for a program that retries EINTR with its remaining time: 4ae497b passes.
# Trigger: a child exits 3 s into a recv with SO_RCVTIMEO of 4 s, in a sealed build. The peer sends after 6 s.
# Expected: EAGAIN after 4 s. Got: the call waits 4 s anew and returns the late data. CONTROL=1 omits the child that exits.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_child=1; is_control && has_child=0
write_root_package
compile_with_headers receive_reply <<SOURCE
long read_microseconds(void) { struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); return now.tv_sec * 1000000 + now.tv_nsec / 1000; }
int main(void) {
  int sockets[2], result = -1; char byte;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!fork()) { sleep(6); write(sockets[1], ".", 1); sleep(1); _exit(0); }
  if ($has_child && !fork()) { sleep(3); _exit(0); }
  for (long deadline = read_microseconds() + 4000000, remaining; (remaining = deadline - read_microseconds()) > 0;) {
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){remaining / 1000000, remaining % 1000000}, sizeof(struct timeval));
    if ((result = recv(sockets[0], &byte, 1, 0)) >= 0 || errno != EINTR) break;
  }
  printf(result < 0 ? "timeout" : "data after 6 s");
}
SOURCE
write_recipe receive <<<"receive_reply >\$out/result"
echo "outside the sandbox: $("$ROOT/bin/receive_reply")"
report_comparison "recv with a timeout of 4 s" timeout "$(build_result receive)"
