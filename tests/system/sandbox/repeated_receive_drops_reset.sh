#!/bin/bash
# Promise: B9 (the upstream build process runs unchanged).
# Trigger: a child exits, and so resets a TCP connection, while its parent's `recv(MSG_WAITALL)` has part of its data.
# Expected: the next receive fails with ECONNRESET. Seen: it reports an orderly end. CONTROL=1 delays the SIGCHLD.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
delay_seconds=0; is_control && delay_seconds=1
write_root_package
compile_with_headers receive <<END
#include <netinet/in.h>
int main(void) {
  struct sockaddr_in address = {AF_INET, 0, htonl(INADDR_LOOPBACK)};
  socklen_t length = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
  char buffer[99];
  bind(listener, &address, length), listen(listener, 1), getsockname(listener, &address, &length);
  connect(client, &address, length), write(client, "unread", 6);
  if (!fork()) {
    int server = accept(listener, 0, 0);
    write(server, "part", 4), usleep(200000);
    if ($delay_seconds) close(server), sleep($delay_seconds);
    return 0;
  }
  recv(client, buffer, sizeof buffer, MSG_WAITALL);
  printf(recv(client, buffer, sizeof buffer, 0) < 0 && errno == ECONNRESET ? "reset" : "end");
}
END
[ "$("$ROOT/bin/receive")" = reset ] || fail_setup "the program fails outside the sandbox"
write_recipe receive <<<'receive >$out/result'
report_comparison "second receive, sealed and isolated" "reset reset" "$(build_result receive) $(build_result receive --isolated)"
