#!/bin/bash
# CI: required
# Promise: B9 (the upstream build process runs unchanged).
# Trigger: a write blocks on a Unix socket, with and without a timeout, and the peer calls `shutdown(SHUT_RD)`. No signal is sent.
# Expected: a short count, as outside the sandbox. Seen: SIGPIPE kills the writer. CONTROL=1 closes the socket instead.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
uses_shutdown=1; is_control && uses_shutdown=0
write_root_package
compile_with_headers send <<END
static char buffer[8 << 20];
int main(int argument_count, char **arguments) {
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (argument_count > 1) setsockopt(sockets[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){60}, sizeof(struct timeval));
  if (!fork()) {
    read(sockets[1], buffer, 1), usleep(200000);
    $uses_shutdown ? shutdown(sockets[1], SHUT_RD) : close(sockets[1]);
    sleep(1);
    return 0;
  }
  close(sockets[1]);
  return write(sockets[0], buffer, sizeof buffer) <= 0;
}
END
{ "$ROOT/bin/send" && "$ROOT/bin/send" timeout; } || fail_setup "the program fails outside the sandbox"
write_recipe send <<<'for option in "" timeout; do status=0; send $option || status=$?; printf "%s " $status; done >$out/result'
report_comparison "exit statuses without and with a timeout, sealed and isolated" "0 0 0 0 " "$(build_result send)$(build_result send --isolated)"
