#!/bin/bash
# Promise: B9 (the upstream build process runs unchanged).
# Trigger: `sendfile` blocks on a Unix socket, and the peer calls `shutdown(SHUT_RD)`. No signal is sent.
# Expected: a short count, as outside the sandbox. Seen: SIGPIPE kills the sender. CONTROL=1 closes the socket instead.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
uses_shutdown=1; is_control && uses_shutdown=0
write_root_package
compile_with_headers send <<END
#include <sys/sendfile.h>
static char buffer[8 << 20];
int main(void) {
  int sockets[2], file = fileno(tmpfile());
  write(file, buffer, sizeof buffer);
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!fork()) {
    read(sockets[1], buffer, 1), usleep(200000);
    $uses_shutdown ? shutdown(sockets[1], SHUT_RD) : close(sockets[1]);
    sleep(1);
    return 0;
  }
  close(sockets[1]);
  return sendfile(sockets[0], file, &(off_t){0}, sizeof buffer) <= 0;
}
END
"$ROOT/bin/send" || fail_setup "the program fails outside the sandbox"
write_recipe send <<<'status=0; send || status=$?; printf %s $status >$out/result'
report_comparison "exit statuses, sealed and isolated" "0 0" "$(build_result send) $(build_result send --isolated)"
