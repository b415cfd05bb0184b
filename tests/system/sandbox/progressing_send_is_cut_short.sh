#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine"). Incomplete fix: 4ae497b fails too.
# Trigger: a child exits during a `send` of 4 MiB on a Unix socket with SO_SNDTIMEO of 1 s. The reader takes 64 KiB every 40 ms.
# Expected: all bytes, because Linux applies that timeout to each wait for buffer space. Got: a short count. CONTROL=1 omits the child.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
has_exiting_child=1; is_control && has_exiting_child=0
write_root_package
compile_with_headers send_data <<SOURCE
int main(void) {
  static char data[4 << 20]; int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  setsockopt(sockets[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){1}, sizeof(struct timeval));
  if ($has_exiting_child && !fork()) { usleep(300000); _exit(0); }
  if (!fork()) { close(sockets[0]); while (read(sockets[1], data, 65536) > 0) usleep(40000); _exit(0); }
  printf("%ld", send(sockets[0], data, sizeof data, 0));
}
SOURCE
write_recipe transfer <<<"send_data >\$out/result"
echo "outside the sandbox: $("$ROOT/bin/send_data")"
report_comparison "bytes sent" 4194304 "$(build_result transfer)"
