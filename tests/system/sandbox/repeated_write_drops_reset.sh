#!/bin/bash
# Promise: B9 (the upstream build process runs unchanged).
# Trigger: a write blocks on a TCP socket with SO_SNDTIMEO. An ignored signal arrives, and 200 ms later the peer resets the connection.
# Expected: a short count, and ECONNRESET from the next write, as outside the sandbox.
# Seen: the next write raises SIGPIPE, which kills the program. CONTROL=1 sends no signal.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
signal=SIGCHLD; is_control && signal=0
write_root_package
compile_with_headers send <<END
#include <netinet/in.h>
static char buffer[32 << 20];
int main(void) {
  int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  bind(listener, &address, length), listen(listener, 1), getsockname(listener, &address, &length);
  connect(sender, &address, length);
  setsockopt(sender, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){60}, sizeof(struct timeval));
  if (!fork()) {
    int receiver = accept(listener, 0, 0);
    read(receiver, buffer, 1), usleep(200000);
    kill(getppid(), $signal), usleep(200000);
    close(receiver), sleep(1);
    return 0;
  }
  return !(write(sender, buffer, sizeof buffer) > 0 && write(sender, buffer, 1) < 0 && errno == ECONNRESET);
}
END
"$ROOT/bin/send" || fail_setup "the program fails outside the sandbox"
write_recipe send <<<'status=0; send || status=$?; printf %s $status >$out/result'
report_comparison "exit statuses, sealed and isolated" "0 0" "$(build_result send) $(build_result send --isolated)"
