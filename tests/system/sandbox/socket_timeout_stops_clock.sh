#!/bin/bash
# X5 (docs/sealing.md: after "a timeout or a timer that expires", the process itself sees its duration).
# Trigger: a loop calls `recv` with an SO_RCVTIMEO of 1 s until `time(NULL)` has advanced by 2.
# Expected: 2 iterations. Got: the expired timeouts do not advance the clock, and the case stops after 8. CONTROL=1 waits in `poll`.
. "$(dirname "$0")/../lib/sandbox.sh"
call='recv(sockets[0], &byte, 1, 0)'; is_control && call='poll(&(struct pollfd){sockets[0], POLLIN}, 1, 1000)'
write_root_package
compile_program receive <<SOURCE
#include <poll.h>
#include <stdio.h>
#include <sys/socket.h>
#include <time.h>
int main(void) {
  int sockets[2], count = 0; char byte;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets); setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1, 0}, sizeof(struct timeval));
  for (time_t end = time(NULL) + 2; time(NULL) < end && count < 8; count++) $call;
  printf("%d", count);
}
SOURCE
write_recipe receiver <<<'receive >$out/result'
report_comparison "timeouts of 1 s until the clock has advanced by 2 s" 2 "$(build_result receiver)"
