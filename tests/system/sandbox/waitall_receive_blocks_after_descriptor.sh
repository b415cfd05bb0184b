#!/bin/bash
# docs/sealing.md lists the differences from Linux. Trigger: `recv` with MSG_WAITALL reaches a message that passes a descriptor. No signal is sent.
# Expected: it returns that message's 2 bytes, as on Linux. Seen: it blocks for the rest of its buffer. CONTROL=1 omits MSG_WAITALL.
# Cause: seal/emulate.rs, `start_transfer`, continues every short MSG_WAITALL receive, and seal/transfers.rs, `has_transferred_data`,
# knows only for `recvmsg` that a control message ends the call.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package
flags=MSG_WAITALL; is_control && flags=0
compile_program program -DFLAGS=$flags <<'END'
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>
int main(void) {
  int sockets[2];
  char buffer[9];
  struct { struct cmsghdr header; int descriptor; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 1};
  struct msghdr message = {.msg_iov = &(struct iovec){"12", 2}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  sendmsg(sockets[0], &message, 0);
  alarm(3);
  printf("%zd\n", recv(sockets[1], buffer, sizeof buffer, FLAGS));
}
END
write_recipe package <<<"program >\$out/result || echo blocked >\$out/result"
report_comparison "bytes received" "$("$ROOT/bin/program")" "$(build_result package)"
