#!/bin/bash
# CI: required
# Promise: B9; docs/sandbox.md ("An ignored signal interrupts nothing"). Trigger: an ignored signal meets a partly complete
# TCP transfer: a `write` under an RLIMIT_NOFILE of 0, a `pwritev2`, or a `recv` with MSG_WAITALL and MSG_PEEK.
# Expected: the full count. Seen: a short count. CONTROL=1 sends no signal.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
signal=SIGCHLD; is_control && signal=0
write_root_package
compile_with_headers transfer <<END
#include <netinet/in.h>
#include <sys/resource.h>
static char buffer[32 << 20];
int main(int argument_count, char **arguments) {
  int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  bind(listener, &address, length), listen(listener, 1), getsockname(listener, &address, &length);
  connect(client, &address, length);
  if (!fork()) {
    int peer = accept(listener, 0, 0);
    close(client), write(peer, buffer, 1), usleep(200000);
    kill(getppid(), $signal), usleep(200000), write(peer, buffer, 1);
    while (read(peer, buffer, sizeof buffer) > 0) {}
    return 0;
  }
  if (!strcmp(arguments[1], "peek")) return recv(client, buffer, 2, MSG_WAITALL | MSG_PEEK) != 2;
  if (!strcmp(arguments[1], "pwritev2"))
    return pwritev2(client, &(struct iovec){buffer, sizeof buffer}, 1, -1, 0) != sizeof buffer;
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0});
  return write(client, buffer, sizeof buffer) != sizeof buffer;
}
END
script='for mode in limit pwritev2 peek; do transfer $mode || printf "%s " $mode; done'
[ -z "$(PATH=$ROOT/bin sh -c "$script")" ] || fail_setup "the program fails outside the sandbox"
write_recipe package <<<"$script >\$out/result"
report_comparison "short transfers, sealed and isolated" / "$(build_result package)/$(build_result package --isolated)"
